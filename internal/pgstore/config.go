package pgstore

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"example.com/lodestone/internal/vfs"
)

const (
	// DefaultLease is the Config.Lease that lets a standby serve within 5 s.
	DefaultLease = 2500 * time.Millisecond
	// MinLease is the shortest Config.Lease.
	MinLease = 500 * time.Millisecond
)

// Config describes a database, and the process that uses it.
type Config struct {
	// URL is a postgres:// URL without a password. Of several servers, the one that accepts writes is used.
	URL string
	// GetPassword is called for each new connection. If it is nil or returns "", PGPASSWORD and ~/.pgpass apply.
	GetPassword func() (string, error)
	// Lease is how long the Store stays usable without a renewal. 0 means [DefaultLease].
	Lease time.Duration
	// IsMoved states that no term has followed that of the position file, so that its holder verifies a new timeline.
	IsMoved bool
	// KeyCheck identifies the host's key, and reveals nothing about it.
	KeyCheck []byte
	// PositionPath is the position file in FS. No other process may use it.
	PositionPath string
	FS           vfs.FS
}

var (
	urlPattern = regexp.MustCompile(`^postgres(ql)?://`)
	// passwordPattern also matches a password whose special characters are not escaped.
	passwordPattern = regexp.MustCompile(`(?is)://.*:.*@|password\s*=`)
	// userPattern matches a URL with the parameter user, whose value may contain "@". What precedes the path must be
	// hosts and ports, so it is no start of a password.
	userPattern = regexp.MustCompile(`^[a-z]+://(?:(?:[\w.-]+|\[[\w:.]+\])(?::\d+)?,?)*/[\w.-]*\?(?:[^@]*&)?user=[\w.@%+-]*(?:&|$)`)
)

// CheckURL returns an error that wraps [ErrConfig] unless text is valid for Config.URL. The error does not quote text.
func CheckURL(text string) error {
	_, err := parseURL(text)
	return err
}

func parseURL(text string) (*pgxpool.Config, error) {
	withoutUser := userPattern.ReplaceAllStringFunc(text, strings.NewReplacer("@", "", "%40", "").Replace)
	unescaped, err := url.PathUnescape(withoutUser)
	if passwordPattern.MatchString(withoutUser) || passwordPattern.MatchString(unescaped) {
		return nil, fmt.Errorf("%w: the URL contains a password, expected that in a file or the environment", ErrConfig)
	}
	if err != nil || !urlPattern.MatchString(text) {
		return nil, fmt.Errorf("%w: the URL must have the form postgres://USER@HOST:PORT/DATABASE", ErrConfig)
	}
	config, err := pgxpool.ParseConfig(text)
	if err != nil {
		// The driver's error quotes the URL and its parts, one of which may be a misplaced password.
		return nil, fmt.Errorf("%w: the URL has an invalid port or parameter, or names an unreadable file", ErrConfig)
	}
	connection := config.ConnConfig
	connection.RuntimeParams["application_name"] = cmp.Or(connection.RuntimeParams["application_name"], "lodestone")
	connection.ValidateConnect = nil // Each session checks that its server accepts writes.
	return config, nil
}

func (c *Config) setPassword(connection *pgx.ConnConfig) error {
	if c.GetPassword == nil {
		return nil
	}
	password, err := c.GetPassword()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrConfig, err)
	}
	connection.Password = cmp.Or(password, connection.Password)
	return nil
}
