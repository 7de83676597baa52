package pgstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// dialTimeout covers one round trip. It applies unless the URL has connect_timeout.
	dialTimeout = 5 * time.Second
	// maxStallTimeout is the longest wait for a silent server, which ends a statement earlier.
	maxStallTimeout = 35 * time.Second
	// writeChunkSize makes a long write show its progress.
	writeChunkSize = 32 << 10
)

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
		CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false);
	SELECT CASE WHEN NOT current_setting('transaction_read_only')::boolean THEN ` + walTimelineExpression + ` END`

// walTimelineExpression has 8 hexadecimal digits. A promotion increases it.
const walTimelineExpression = "left(pg_walfile_name(pg_current_wal_lsn()), 8)"

var (
	errCancelRefused = errors.New("a commit must not be cancelled")
	errReadOnlyHost  = errors.New("the server is read-only")
	errStalled       = errors.New("the connection has stalled")
)

// session is a connection to a server that accepts writes. It is for one goroutine.
//
// A cancel request makes a commit that awaits replication visible, and successful, without a replica. So a session
// sends none: when a context ends, it only closes its socket.
type session struct {
	*pgx.Conn
	server      endpoint
	socket      net.Conn
	isConnected atomic.Bool
	// walTimeline is the server's value of walTimelineExpression.
	walTimeline string
	// warning is the first one from the server.
	warning string
	// startTime precedes the connection. connectDuration and progressOffset, that of the last I/O, count from it.
	startTime       time.Time
	connectDuration time.Duration
	progressOffset  atomic.Int64
}

// connectTo opens a session on server, unless that is silent for stallTimeout.
// It reads the password, and the files that the URL names, again.
func (c *Config) connectTo(ctx context.Context, server endpoint, stallTimeout time.Duration) (*session, error) {
	parsed, err := parseURL(c.URL)
	if err != nil {
		return nil, err
	}
	s, config := &session{server: server, startTime: time.Now()}, parsed.ConnConfig
	if err := c.setPassword(config); err != nil {
		return nil, err
	}
	server.restrictConfig(&config.Config)
	s.installHooks(&config.Config)
	err = s.limitStall(ctx, stallTimeout, func(ctx context.Context) (err error) {
		if s.Conn, err = pgx.ConnectConfig(ctx, config); err != nil {
			return err
		}
		s.isConnected.Store(true)
		return s.applySettings(ctx)
	})
	if err != nil {
		s.close()
		return nil, err
	}
	s.connectDuration = time.Since(s.startTime)
	return s, nil
}

func (s *session) installHooks(config *pgconn.Config) {
	dial, timeout := config.DialFunc, cmp.Or(config.ConnectTimeout, dialTimeout)
	var dialErr error // It also answers the attempt without TLS.
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		//safeguard:false database-commit-not-cancelled
		if s.isConnected.Load() {
			return nil, errCancelRefused // Only a cancel request dials again.
		}
		if dialErr != nil {
			return nil, dialErr
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		socket, err := dial(ctx, network, address)
		if dialErr = err; err != nil {
			return nil, err
		}
		s.socket = socket
		return progressConnection{socket, s}, nil
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if s.isConnected.Load() && notice.SeverityUnlocalized == "WARNING" && isReplicationWarning(notice) {
			s.warning = cmp.Or(s.warning, notice.Message)
		}
	}
}

// applySettings also refuses a read-only server. After its own check for that, the driver would try again without TLS.
func (s *session) applySettings(ctx context.Context) error {
	results, err := s.PgConn().Exec(ctx, sessionSettings).ReadAll()
	if err != nil {
		return err
	}
	if s.walTimeline = string(results[len(results)-1].Rows[0][0]); s.walTimeline == "" {
		return fmt.Errorf("%s: %w", s.server, errReadOnlyHost)
	}
	return nil
}

// limitStall calls use with a context that ends once s has neither sent nor received for timeout.
// So neither the number of round trips nor the amount of data counts. After a stall s is closed.
func (s *session) limitStall(ctx context.Context, timeout time.Duration, use func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.recordProgress()
	var check func()
	check = func() {
		if remaining := timeout - s.getIdleDuration(); remaining <= 0 {
			cancel(errStalled)
		} else if ctx.Err() == nil {
			time.AfterFunc(remaining, check)
		}
	}
	defer time.AfterFunc(timeout, check).Stop()
	err := use(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		s.close()
		return fmt.Errorf("%s: %w for %v", s.server, errStalled, timeout)
	}
	return err
}

func (s *session) recordProgress() { s.progressOffset.Store(int64(time.Since(s.startTime))) }

func (s *session) getIdleDuration() time.Duration {
	return time.Since(s.startTime) - time.Duration(s.progressOffset.Load())
}

// progressConnection reports each transfer to its session.
type progressConnection struct {
	net.Conn
	session *session
}

func (c progressConnection) Read(buffer []byte) (int, error) {
	defer c.session.recordProgress()
	return c.Conn.Read(buffer)
}

func (c progressConnection) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, writeChunkSize) {
		count, err := c.Conn.Write(chunk)
		if total += count; err != nil {
			return total, err
		}
		c.session.recordProgress()
	}
	return total, nil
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
	if s != nil && s.Conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		_ = s.Close(ctx)     // The socket is closed in any case.
		_ = s.socket.Close() // After a failure the driver would keep it for 15 s.
	}
}
