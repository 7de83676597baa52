package wallet

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/pgstore"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/walletstore"
)

// DefaultLease is the [DatabaseOptions.Lease] with which a standby serves within 5 s.
const DefaultLease = pgstore.DefaultLease

const maxPasswordFileSize = 4096

// Errors of a host on PostgreSQL.
var (
	// ErrUnavailable means that the database is unreachable, or that another process may have taken over. The outcome
	// of the call is unknown; repeat it with the same idempotency key. If [Host.Err] returns it too, close the host and
	// open it again.
	ErrUnavailable = walletstore.ErrUnavailable
	// ErrDatabaseConfig means that the URL, the password or the role is wrong, or that the database does not hold what
	// the call expects. A retry does not help. Once a process has read its host, [OpenHost] waits instead while the
	// server refuses it or lacks the tables.
	ErrDatabaseConfig = pgstore.ErrConfig
	// ErrInDatabase means that the directory's host has moved to PostgreSQL, so it needs [Options.Database].
	ErrInDatabase = walletstore.ErrInDatabase
)

// DatabaseOptions describes the PostgreSQL database of a host. The zero value selects the file in its directory.
//
// Several processes may open one database, each from a directory of its own with copies of host.key and fleet.toml.
// One holds the lease. In the others [OpenHost] waits until that one has closed the host, or has failed to renew.
type DatabaseOptions struct {
	// URL has the form postgres://USER@HOST:PORT/DATABASE, without a password. It may list several servers, of
	// which the one that accepts writes is used.
	URL string
	// Password is the role's, unless PasswordFile is set. Without both, PGPASSWORD and ~/.pgpass apply.
	Password string
	// PasswordFile holds the password on one line. It is read for each new connection.
	PasswordFile string
	// Lease is how long the host serves without reaching the database, and how long a standby waits after its loss.
	// It is at least 500 ms. 0 means [DefaultLease].
	Lease time.Duration
}

func (o DatabaseOptions) readPassword() (string, error) {
	if o.PasswordFile == "" {
		return o.Password, nil
	}
	text, err := textinput.ReadFile(o.PasswordFile, maxPasswordFileSize)
	password := strings.TrimRight(string(text), "\r\n")
	if err == nil && (password == "" || len(text) > maxPasswordFileSize || strings.ContainsAny(password, "\r\n")) {
		return "", fmt.Errorf("%s must hold one line of 1 to %d bytes", o.PasswordFile, maxPasswordFileSize)
	}
	return password, err
}

func (o DatabaseOptions) buildConfig() *pgstore.Config {
	if o == (DatabaseOptions{}) {
		return nil
	}
	return &pgstore.Config{URL: o.URL, GetPassword: o.readPassword, Lease: o.Lease}
}

// MoveHostToDatabase copies the host in directory, with the tokens of its daemon, to options.Database, which must hold
// no host. It then disables wallet.db, so that [OpenHost] needs that option. The move begins no [Gap].
//
// At any instant at most one of the two is usable. After an error or a crash, the same call finishes the move. The
// errors to expect are those of [Open], [ErrUnavailable] and [ErrDatabaseConfig].
func MoveHostToDatabase(ctx context.Context, directory string, options Options) error {
	err := pgstore.CheckURL(options.Database.URL)
	if err == nil {
		err = walletstore.MoveToPostgres(ctx, buildHostConfig(directory, options))
	}
	if err != nil {
		return fmt.Errorf("move host to database: %w", err)
	}
	return nil
}

// TokenRows is for the HTTP daemon of this module. It returns the rows in which that keeps the wallets' tokens on
// PostgreSQL, and nil for a host in a file.
func (h *Host) TokenRows() rowstore.Store { return h.database.GetTokenRows() }

// AreTokensSuspended reports whether PostgreSQL has lost commits since the last [Host.ResumeTokens]. A replaced token
// or a closed account may then be valid again, so the HTTP daemon refuses every wallet's tokens. It does no I/O.
func (h *Host) AreTokensSuspended() bool { return h.database.AreTokensSuspended() }

// ResumeTokens ends the suspension of the tokens. id is that of [Host.Gap]; otherwise the error is [ErrOtherGap].
// hasAllWallets states that each lost wallet has been created again, so that later ones need not search for coins.
func (h *Host) ResumeTokens(id RestoreID, hasAllWallets bool) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if expected := h.database.GetGap().RestoreID; id != expected {
		return fmt.Errorf("%w: it is %s, expected %s", ErrOtherGap, id, expected)
	}
	return h.database.ResumeTokens(hasAllWallets)
}

// readSharedFleet returns the fleet that a host on PostgreSQL has stored after a succession, or nil.
func (h *Host) readSharedFleet() (*fleet.Fleet, error) {
	if !h.database.IsOnPostgres() {
		return nil, nil
	}
	text, err := h.database.ReadFleet()
	if err != nil || text == nil {
		return nil, err
	}
	return fleet.Parse(text)
}

// shareFleet stores current for the other daemons of a host on PostgreSQL, if it has a new succession.
func (h *Host) shareFleet(current *fleet.Fleet) {
	if !h.database.IsOnPostgres() || current.GetSequence() == 0 {
		return
	}
	shared, err := h.readSharedFleet()
	if err == nil && (shared == nil || shared.GetSequence() < current.GetSequence()) {
		err = h.database.StoreFleet(current.Encode())
	}
	if err != nil {
		slog.Warn("the succession is not in the database; a standby must learn it from the servers", "error", err)
	}
}
