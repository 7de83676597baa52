package pgstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/vfs"
)

const (
	// DefaultLease is the Config.Lease that lets a standby serve within 5 s.
	DefaultLease = 2500 * time.Millisecond
	// MinLease is the shortest Config.Lease.
	MinLease = 500 * time.Millisecond
	// defaultConnectTimeout applies to each server of the URL, unless that has connect_timeout.
	defaultConnectTimeout = time.Second
	// queryTimeout bounds the wait for a read or a commit. The server ends the statement earlier.
	queryTimeout = 35 * time.Second
	// defaultMaxReaders applies unless the URL has pool_max_conns.
	defaultMaxReaders = 32
)

// ErrConfig means that the URL, the password, the role's privileges or the database's content are wrong, so that
// a retry does not help.
var ErrConfig = errors.New("wrong database configuration")

// sessionSettings runs on each new connection. The timeouts release the locks of a paused or lost client. None of them
// applies while a commit awaits replication. Each query has one good plan, which must not depend on the table's size
// when it was prepared. A reload of the server changes no value that the session has set.
const sessionSettings = `
	SET statement_timeout = '30s'; SET lock_timeout = '1s'; SET idle_in_transaction_session_timeout = '5s';
	SET tcp_user_timeout = '5s'; SET tcp_keepalives_idle = 2; SET tcp_keepalives_interval = 1;
	SET tcp_keepalives_count = 3;
	SET default_transaction_isolation = 'read committed'; SET client_min_messages = warning;
	SET plan_cache_mode = force_generic_plan; SET jit = off; SET enable_seqscan = off; SET enable_bitmapscan = off;
	SET enable_hashjoin = off; SET enable_mergejoin = off;
	SELECT set_config('synchronous_commit',
		CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false)`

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
)

// CheckURL returns an error that wraps [ErrConfig] unless text is valid for Config.URL. The error does not quote text.
func CheckURL(text string) error {
	_, err := parseURL(text)
	return err
}

func parseURL(text string) (*pgxpool.Config, error) {
	unescaped, err := url.PathUnescape(text)
	if passwordPattern.MatchString(text) || passwordPattern.MatchString(unescaped) {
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
	connection.ConnectTimeout = cmp.Or(connection.ConnectTimeout, defaultConnectTimeout)
	connection.RuntimeParams["application_name"] = cmp.Or(connection.RuntimeParams["application_name"], "lodestone")
	connection.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	connection.AfterConnect = func(ctx context.Context, opened *pgconn.PgConn) error {
		return opened.Exec(ctx, sessionSettings).Close()
	}
	return config, nil
}

func (c *Config) setPassword(_ context.Context, connection *pgx.ConnConfig) error {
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

// openReaders returns a pool that connects on demand.
func (c *Config) openReaders(ctx context.Context) (*pgxpool.Pool, error) {
	config, err := parseURL(c.URL)
	if err != nil {
		return nil, err
	}
	config.BeforeConnect = c.setPassword
	if !strings.Contains(c.URL, "pool_max_conns=") {
		config.MaxConns = defaultMaxReaders
	}
	return pgxpool.NewWithConfig(ctx, config)
}

// session is a connection for statements that commit. It is for one goroutine.
//
// A cancel request makes a commit that awaits replication visible, and successful, without a replica. So a session
// sends none: when a context ends, it only closes its socket.
type session struct {
	*pgx.Conn
	isConnected atomic.Bool
	// warning is the first one from the server.
	warning string
}

var errCancelRefused = errors.New("a commit must not be cancelled")

func (c *Config) openSession(ctx context.Context) (*session, error) {
	parsed, err := parseURL(c.URL)
	if err != nil {
		return nil, err
	}
	s, config, dial := &session{}, parsed.ConnConfig, parsed.ConnConfig.DialFunc
	if err := c.setPassword(ctx, config); err != nil {
		return nil, err
	}
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		//safeguard:false database-commit-not-cancelled
		if s.isConnected.Load() {
			return nil, errCancelRefused // Only a cancel request dials again.
		}
		return dial(ctx, network, address)
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if s.isConnected.Load() && notice.SeverityUnlocalized == "WARNING" && isReplicationWarning(notice) {
			s.warning = cmp.Or(s.warning, notice.Message)
		}
	}
	s.Conn, err = pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	s.isConnected.Store(true)
	return s, nil
}

// isReplicationWarning reports whether the server has stopped to wait for a replica. That warning has no code of its
// own, and its text depends on the server's language.
func isReplicationWarning(notice *pgconn.Notice) bool { return notice.Routine == "SyncRepWaitForLSN" }

// checkCommit returns err, the result of a statement, or else an error if someone has cancelled a commit of s.
func (s *session) checkCommit(err error) error {
	//safeguard:false database-cancelled-commit-fails
	if err == nil && s.warning != "" {
		return fmt.Errorf("a commit may not be replicated: %s", s.warning)
	}
	return err
}

// close does not wait for an unreachable server. s may be nil.
func (s *session) close() {
	if s != nil {
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		_ = s.Close(ctx) // The socket is closed in any case.
	}
}

var errNoHost = fmt.Errorf("%w: the database holds no host; run 'lodestone wallet move-to-database' first", ErrConfig)

// classifyError returns err, which is not nil, wrapped in [ErrConfig] or rowstore.ErrUnavailable.
func classifyError(err error) error {
	var code string
	if serverErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		code = serverErr.Code
	}
	switch {
	case errors.Is(err, ErrConfig), errors.Is(err, rowstore.ErrUnavailable):
		return err
	case code == "42P01": // undefined_table
		return errNoHost
	case len(code) > 2 && strings.Contains("28 3D 3F 42", code[:2]): // authorization, database, schema, privilege
		return fmt.Errorf("%w: %w", ErrConfig, err)
	}
	return wrapUnavailable(err)
}

// wrapUnavailable keeps only the text of err, so that no caller takes its context error for one of a request.
func wrapUnavailable(err error) error {
	if errors.Is(err, rowstore.ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: %s", rowstore.ErrUnavailable, strings.Join(strings.Fields(err.Error()), " "))
}
