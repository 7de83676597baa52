package pgstore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// defaultMaxReaders applies unless the URL has pool_max_conns.
const defaultMaxReaders = 32

// markReader takes an advisory lock that excludes nobody. It names the host and the pool of a reading session.
const markReader = "SELECT pg_advisory_lock_shared('lodestone_terms'::regclass::oid::integer, $1)"

// endOtherReaders frees the connections of a paused daemon. It ends no session that commits, which would make a commit
// visible without its replica.
const endOtherReaders = `
	SELECT pg_terminate_backend(pid) FROM pg_locks
	WHERE locktype = 'advisory' AND classid = 'lodestone_terms'::regclass::oid AND objid <> $1::bigint::oid
		AND objsubid = 2 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// poolSet is the sessions that a term needs besides that of its lease. A standby opens them in advance.
// All are on one endpoint and timeline, so no term is split between two servers that accept writes.
type poolSet struct {
	writer, checkpointer, readers *pool
	// singleConfig is that of a pool with one session.
	singleConfig, readerConfig poolConfig
	readerID                   int32
	startTime                  time.Time
}

// startPools connects in the background to the server of first, which has timeline.
func (c *Config) startPools(first *session, timeline string) (*poolSet, error) {
	parsed, err := parseURL(c.URL)
	if err != nil {
		return nil, err
	}
	server, stallTimeout := first.server, max(dialTimeout, c.Lease)+2*first.connectDuration
	openWith := func(check func(context.Context, *session) error) func(context.Context) (*session, error) {
		return func(ctx context.Context) (*session, error) {
			s, err := c.connectTo(ctx, server, stallTimeout)
			if err == nil {
				err = s.limitStall(ctx, stallTimeout, func(ctx context.Context) error { return check(ctx, s) })
			}
			if err != nil {
				s.close()
				return nil, err
			}
			return s, nil
		}
	}
	checkTimeline := func(ctx context.Context, s *session) error {
		current, err := s.readTimeline(ctx)
		return cmp.Or(err, compareTimelines(current, timeline))
	}
	set := &poolSet{readerID: rand.Int32()}
	set.singleConfig = poolConfig{openWith(checkTimeline), 1, parsed.MaxConnLifetime, c.Lease}
	set.readerConfig = set.singleConfig
	set.readerConfig.open = openWith(func(ctx context.Context, s *session) error {
		if err := checkTimeline(ctx, s); err != nil {
			return err
		}
		_, err := s.Exec(ctx, markReader, pgx.QueryExecModeExec, set.readerID)
		return err
	})
	if set.readerConfig.maxCount = defaultMaxReaders; strings.Contains(c.URL, "pool_max_conns=") {
		set.readerConfig.maxCount = int(parsed.MaxConns)
	}
	set.restartEndedPools()
	return set, nil
}

func (p *poolSet) listPools() []*pool { return []*pool{p.writer, p.checkpointer, p.readers} }

// getError returns that of a pool that has ended, or nil.
func (p *poolSet) getError() error {
	return cmp.Or(p.writer.getError(), p.checkpointer.getError(), p.readers.getError())
}

// isConnected reports whether each pool has a session.
func (p *poolSet) isConnected() bool {
	return p.writer.hasSession() && p.checkpointer.hasSession() && p.readers.hasSession()
}

func (p *poolSet) restartEndedPools() {
	restart := func(previous *pool, config poolConfig) *pool {
		if previous != nil && previous.getError() == nil {
			return previous
		}
		return startPool(config, nil)
	}
	p.writer, p.checkpointer = restart(p.writer, p.singleConfig), restart(p.checkpointer, p.singleConfig)
	p.readers, p.startTime = restart(p.readers, p.readerConfig), time.Now()
}

// waitForSessions returns once each pool has a session.
func (p *poolSet) waitForSessions(ctx context.Context) error {
	for _, member := range p.listPools() {
		s, err := member.waitForSession(ctx)
		if err != nil {
			return err
		}
		member.release(s)
	}
	return nil
}

// close does not wait for an unreachable server. p may be nil.
func (p *poolSet) close() {
	if p != nil {
		for _, member := range p.listPools() {
			member.close()
		}
	}
}
