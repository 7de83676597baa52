package pgstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	// pingInterval is at least half of the time for which a session stays idle.
	pingInterval = 500 * time.Millisecond
	// growthInterval follows a refused connection.
	growthInterval = time.Second
)

// poolConfig describes the sessions of a pool.
type poolConfig struct {
	open     func(context.Context) (*session, error)
	maxCount int
	// maxLifetime does not apply to the last session, since a new connection may be refused.
	maxLifetime time.Duration
	pingTimeout time.Duration
}

// pool keeps at least one session open. It pings idle sessions, and replaces broken ones. Unlike with pgxpool, a caller
// takes whichever session is free first, so a server's connection limit or a pooler's queue only limits the concurrency.
// It is safe for concurrent use.
type pool struct {
	poolConfig
	// context ends, with the cause, when p is closed, or has no session and fails to open one.
	context context.Context
	cancel  context.CancelCauseFunc
	idle    chan *session

	mutex                      sync.Mutex
	openCount, connectingCount int
	// refusalTime is that of the last attempt, if it has failed.
	refusalTime time.Time
}

// startPool takes over first, unless that is nil. It does not wait for a connection.
func startPool(config poolConfig, first *session) *pool {
	p := &pool{poolConfig: config, idle: make(chan *session, config.maxCount)}
	p.context, p.cancel = context.WithCancelCause(context.Background())
	if first != nil {
		p.openCount++
		p.idle <- first
	} else {
		p.addSession()
	}
	go p.checkSessions()
	return p
}

// run calls use with a session, and limits its stall. After a broken connection it repeats the call, with
// retryTimeout, until a session that was opened meanwhile has failed too. So use must be idempotent or fenced.
func (p *pool) run(
	ctx context.Context, stallTimeout, retryTimeout time.Duration, use func(context.Context, *session) error,
) error {
	for startTime := time.Now(); ; stallTimeout = retryTimeout {
		s, err := p.acquire(ctx)
		if err != nil {
			return err
		}
		err = s.limitStall(ctx, stallTimeout, func(ctx context.Context) error { return use(ctx, s) })
		shouldRepeat := err != nil && s.IsClosed() && s.startTime.Before(startTime) && ctx.Err() == nil
		if p.release(s); !shouldRepeat {
			return err
		}
	}
}

func (p *pool) acquire(ctx context.Context) (*session, error) {
	select {
	case s := <-p.idle:
		return s, nil
	default:
	}
	p.mutex.Lock()
	if p.openCount+p.connectingCount < p.maxCount && time.Since(p.refusalTime) > growthInterval {
		p.addSession()
	}
	p.mutex.Unlock()
	return p.waitForSession(ctx)
}

// waitForSession is acquire that opens no further session.
func (p *pool) waitForSession(ctx context.Context) (*session, error) {
	select {
	case s := <-p.idle:
		return s, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-p.context.Done():
		return nil, context.Cause(p.context)
	}
}

func (p *pool) release(s *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isExpired := p.openCount > 1 && time.Since(s.startTime) > p.maxLifetime
	if !s.IsClosed() && !isExpired && p.context.Err() == nil {
		p.idle <- s
		return
	}
	go s.close()
	if p.openCount--; p.openCount+p.connectingCount == 0 {
		p.addSession()
	}
}

// addSession connects in the background. The caller holds mutex.
func (p *pool) addSession() {
	if p.context.Err() != nil {
		return
	}
	p.connectingCount++
	go func() {
		s, err := p.open(p.context)
		if p.finishAttempt(err); err == nil {
			p.release(s)
		}
	}()
}

func (p *pool) finishAttempt(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connectingCount--
	switch {
	case err == nil:
		p.openCount, p.refusalTime = p.openCount+1, time.Time{}
		return
	case p.openCount+p.connectingCount == 0:
		p.cancel(fmt.Errorf("open a connection: %w", err))
	case p.refusalTime.IsZero() && p.context.Err() == nil:
		slog.Warn("a further connection to the database failed, so reads share the open ones",
			"connection_count", p.openCount, "error", err)
	}
	p.refusalTime = time.Now()
}

// checkSessions pings the idle sessions until p has ended.
func (p *pool) checkSessions() {
	for {
		select {
		case <-p.context.Done():
			return
		case <-time.After(pingInterval):
		}
		for _, s := range p.takeIdleSessions() {
			go func() {
				if s.getIdleDuration() >= pingInterval {
					_ = s.limitStall(p.context, p.pingTimeout, s.Ping) // A failure closes s.
				}
				p.release(s)
			}()
		}
	}
}

func (p *pool) takeIdleSessions() (sessions []*session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		select {
		case s := <-p.idle:
			sessions = append(sessions, s)
		default:
			return sessions
		}
	}
}

func (p *pool) hasSession() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.openCount > 0
}

// getError returns nil until p has ended.
func (p *pool) getError() error { return context.Cause(p.context) }

// close closes the idle sessions now, and the others at their release. p may be nil.
func (p *pool) close() {
	if p == nil {
		return
	}
	p.cancel(errPoolClosed)
	for _, s := range p.takeIdleSessions() {
		s.close()
	}
}

var errPoolClosed = errors.New("the connections are closed")
