package pgstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
)

// renewalsPerLease is high, so that nearly all of a lease is left for a slow renewal.
const renewalsPerLease = 10

// renewLease also fails if the server lacks a commit of this term, or if a standby has recorded a loss.
const renewLease = `
	UPDATE lodestone_host SET renewal_count = renewal_count + 1, lease_ms = $4
	WHERE term = $1 AND loss_term < term
		AND EXISTS (SELECT FROM lodestone_terms
			WHERE term = $1 AND id = $2 AND greatest(commit_count, ` + lastCommitExpression + `) >= $3)
	RETURNING ` + isSynchronousExpression

// releaseLease follows the last commit of a term. With that commit's count, the tables have version 1 again.
const releaseLease = `
	WITH host AS (
		UPDATE lodestone_host SET renewal_count = renewal_count + 1, lease_ms = 0, format_version = 1
		WHERE term = $1 AND loss_term < term
			AND EXISTS (SELECT FROM lodestone_terms WHERE term = $1 AND id = $2) AND ` + lastCommitExpression + ` = $3
		RETURNING true
	)
	UPDATE lodestone_terms SET commit_count = $3 WHERE term = $1 AND EXISTS (SELECT FROM host)`

var errTermEnded = errors.New("another daemon has taken over, or the database has lost commits")

// term is a row of lodestone_terms, as it began.
type term struct {
	number, id, commitCount, lossTerm int64
	sequence                          uint64
	// checkpointCount is the commit count of the last checkpoint.
	checkpointCount int64
	// verifierID and serverTime are those of the position.
	verifierID, serverTime int64
	// startTime precedes the statement that began the term.
	startTime time.Time
}

func isNoRows(err error) bool { return errors.Is(err, pgx.ErrNoRows) }

// Err returns nil while s holds the lease, and from then on an error that wraps rowstore.ErrUnavailable.
// It does no I/O.
func (s *Store) Err() error {
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	if now, expiry := time.Now(), *s.leaseExpiry.Load(); now.After(expiry) || now.Round(0).After(expiry) {
		_ = s.fail(s.describeExpiry())
	}
	select {
	case <-s.context.Done():
		return context.Cause(s.context)
	default:
		return nil
	}
}

func (s *Store) describeExpiry() error {
	return fmt.Errorf("the lease was not renewed within %v", s.config.Lease)
}

// Failed returns a channel that is closed when Err begins to return an error.
func (s *Store) Failed() <-chan struct{} { return s.context.Done() }

// fail makes s unusable, ends its waits, and returns the first cause.
func (s *Store) fail(cause error) error {
	s.cancel(wrapUnavailable(cause))
	return context.Cause(s.context)
}

// keepLease renews the lease until s fails or is closed.
func (s *Store) keepLease() {
	for {
		sendTime := time.Now()
		if err := s.renewLease(); err != nil {
			_ = s.fail(err)
			return
		}
		s.leaseExpiry.Store(new(sendTime.Add(s.config.Lease)))
		select {
		case <-s.context.Done():
			return
		case <-time.After(s.config.Lease / renewalsPerLease):
		}
	}
}

// renewLease stores the time for which a standby must wait. Close does not interrupt it, since it needs the session.
func (s *Store) renewLease() error {
	var isSynchronous bool
	err := s.useLeaseSession(func(ctx context.Context, lease *session) error {
		return lease.checkCommit(lease.QueryRow(ctx, renewLease, s.term.number, s.term.id, s.head.Load().commitCount,
			s.config.Lease.Milliseconds()).Scan(&isSynchronous))
	})
	if isNoRows(err) {
		return errTermEnded
	} else if errors.Is(err, context.DeadlineExceeded) {
		return s.describeExpiry()
	} else if err == nil {
		s.verifierID.Store(getVerifierID(isSynchronous))
	}
	return err
}

// releaseLease lets a standby take over at once. After a failure the lease expires.
func (s *Store) releaseLease() {
	_ = s.useLeaseSession(func(ctx context.Context, lease *session) error {
		_, err := lease.Exec(ctx, releaseLease, pgx.QueryExecModeExec, s.term.number, s.term.id, s.head.Load().commitCount)
		return err
	})
}

// useLeaseSession limits use to the rest of the lease.
func (s *Store) useLeaseSession(use func(context.Context, *session) error) error {
	ctx, cancel := context.WithDeadline(s.leaseContext, *s.leaseExpiry.Load())
	defer cancel()
	return s.leasePool.run(ctx, s.config.Lease, s.config.Lease, use)
}

// startPositionWatchdog fails s after timeout, unless the caller stops the timer. A write to a hung disk cannot be
// interrupted, and the renewals would otherwise keep a standby from taking over.
func (s *Store) startPositionWatchdog(timeout time.Duration) *time.Timer {
	return time.AfterFunc(timeout, func() {
		err := s.fail(fmt.Errorf("a write of %s has not finished within %v", s.config.PositionPath, timeout))
		slog.Error("the disk of the position file hangs, so this daemon stops renewing its lease", "error", err)
	})
}

// syncPosition syncs the position file until s fails or is closed. A slow disk thus delays no commit or renewal.
func (s *Store) syncPosition() {
	for syncedCount := s.term.commitCount; ; {
		select {
		case <-s.context.Done():
			return
		case <-time.After(positionInterval):
		}
		if commitCount := s.head.Load().commitCount; commitCount != syncedCount {
			if err := s.openPosition.Sync(); err != nil {
				_ = s.fail(err)
			}
			syncedCount = commitCount
		}
	}
}

func (s *Store) getPosition(isFinal bool) position {
	return position{s.term.number, s.term.id, s.head.Load().commitCount, isFinal, s.verifierID.Load(), s.term.serverTime}
}
