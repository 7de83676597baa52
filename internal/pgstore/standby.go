package pgstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	pollInterval = 50 * time.Millisecond
	// reconnectInterval replaces pollInterval after a failure.
	reconnectInterval = 200 * time.Millisecond
	// verificationLeases is the number of leases for which a standby on a new timeline waits for the last holder.
	verificationLeases = 4
)

// beginTerm changes nothing if the lease was renewed. It waits for a running commit or checkpoint of the previous term.
const beginTerm = `
	WITH lease AS (
		UPDATE lodestone_host SET term = term + 1, renewal_count = 0, lease_ms = $3, format_version = 2
		WHERE term = $1 AND renewal_count = $2 RETURNING loss_term
	), previous AS (
		UPDATE lodestone_terms SET is_ended = true WHERE term = $1 AND EXISTS (SELECT FROM lease)
		RETURNING commit_count, sequence
	), checkpoint AS (
		UPDATE lodestone_checkpoint SET term_id = $4 WHERE EXISTS (SELECT FROM lease) RETURNING commit_count
	), next AS (
		INSERT INTO lodestone_terms SELECT $1 + 1, $4, $5, commit_count, sequence FROM previous
	)
	SELECT sequence, loss_term, checkpoint.commit_count FROM lease LEFT JOIN previous ON true LEFT JOIN checkpoint ON true`

// countCommits follows beginTerm in its transaction. Only a later statement sees the commit for which that has waited.
const countCommits = `
	UPDATE lodestone_terms SET commit_count = greatest(commit_count, ` + lastCommitExpression + `)
	WHERE term IN ($1::bigint, $1::bigint + 1) AND EXISTS (SELECT FROM lodestone_terms WHERE term = $1 + 1 AND id = $2)
	RETURNING commit_count, now()`

// acceptedConfigs has the URL and position file of each Config with which this process has read its host.
var acceptedConfigs sync.Map

func (c *Config) getIdentity() [2]string { return [2]string{c.URL, c.PositionPath} }

// standby is one call of Acquire.
type standby struct {
	config   *Config
	file     *positionFile
	position position
	// session and pools are nil while there is no connection. timeline is that of its server.
	session  *session
	pools    *poolSet
	timeline string
	// firstState is the first that session has read. isReplicated means that no visible commit still lacks its replica.
	firstState   *state
	isReplicated bool
	// hasLoggedPoolError is true from a failure of pools until they have all been open for a while.
	hasLoggedPoolError bool
	// observed has been the state of the lease on this timeline since observationTime.
	observed        leaseState
	observationTime time.Time
	// attemptedTerms has, by ID, the terms that s may have begun without learning so. They have no commit.
	attemptedTerms map[int64]*term
	loggedMessage  string
}

// Acquire waits until no other process holds the lease, and returns the Store. It also waits while the database is
// unreachable, and logs each reason once. The errors to expect are that of ctx, one that wraps [ErrConfig], and
// rowstore.ErrUnavailable if the term ends at once.
//
// A process that has read its host before also waits while the server refuses it or lacks the tables, as happens during
// the change of a password or a restore.
func Acquire(ctx context.Context, config Config) (*Store, error) {
	config.Lease = cmp.Or(config.Lease, DefaultLease)
	if config.Lease < MinLease {
		return nil, fmt.Errorf("%w: the lease is %v, expected at least %v", ErrConfig, config.Lease, MinLease)
	}
	file, err := config.readPositionFile()
	if err != nil {
		return nil, err
	}
	s := &standby{config: &config, file: file, position: file.stored, attemptedTerms: map[int64]*term{}}
	for {
		begun, err := s.poll(ctx)
		if begun != nil {
			return openStore(s, begun)
		}
		delay := pollInterval
		if err != nil {
			s.disconnect()
			delay, err = reconnectInterval, classifyError(err)
		}
		_, wasAccepted := acceptedConfigs.Load(config.getIdentity())
		if errors.Is(err, errContent) || errors.Is(err, ErrConfig) && !wasAccepted {
			return nil, errors.Join(err, file.writeIfChanged(s.position))
		} else if errors.Is(err, ErrConfig) {
			s.logOnce(slog.LevelError, "waiting for the database to accept this daemon again", "error", err)
		} else if err != nil && ctx.Err() == nil {
			s.logOnce(slog.LevelWarn, "waiting for the database", "error", err)
		}
		select {
		case <-ctx.Done():
			s.disconnect()
			return nil, errors.Join(ctx.Err(), file.writeIfChanged(s.position))
		case <-time.After(delay):
		}
	}
}

// logOnce drops a record whose message is that of the previous one.
func (s *standby) logOnce(level slog.Level, message string, arguments ...any) {
	if message != s.loggedMessage {
		slog.Log(context.Background(), level, message, arguments...)
	}
	s.loggedMessage = message
}

// poll reads the state once, and returns the term that it has begun, if any.
func (s *standby) poll(ctx context.Context) (*term, error) {
	if s.session == nil {
		if err := s.connect(ctx); err != nil {
			return nil, err
		}
	}
	current, err := s.readState(ctx)
	if err == nil {
		err = s.maintainPools()
	}
	if err != nil {
		return nil, err
	}
	return s.handleState(ctx, current)
}

// runStatement limits the stall of use, which uses the session of s.
func (s *standby) runStatement(ctx context.Context, use func(context.Context) error) error {
	return s.session.checkCommit(s.session.limitStall(ctx, s.config.Lease+s.session.connectDuration, use))
}

// maintainPools keeps the sessions of the next term open, as far as the server allows.
func (s *standby) maintainPools() (err error) {
	if s.pools == nil {
		s.pools, err = s.config.startPools(s.session, s.timeline)
		return err
	}
	poolErr := s.pools.getError()
	if poolErr != nil && !s.hasLoggedPoolError {
		slog.Warn("this standby lacks connections that its takeover needs", "error", poolErr)
		s.hasLoggedPoolError = true
	}
	if age := time.Since(s.pools.startTime); poolErr != nil && age > growthInterval {
		s.pools.restartEndedPools()
	} else if poolErr == nil && age > maxStallTimeout {
		s.hasLoggedPoolError = false
	}
	return nil
}

func (s *standby) handleState(ctx context.Context, current state) (*term, error) {
	//safeguard:false database-lower-commit-is-a-loss
	if !s.isPositionAccountedFor(current) {
		slog.Error("the database has lost commits, so the host gets a gap", "known_term", s.position.Term,
			"known_commit", s.position.CommitCount, "stored_term", current.term, "stored_commit", current.commitCount)
		return nil, s.recordLoss(ctx, current)
	}
	visible := s.buildPosition(current)
	s.advancePosition(current, visible)
	if current.leaseState != s.observed {
		s.observed, s.observationTime = current.leaseState, time.Now()
	}
	silence := time.Since(s.observationTime)
	//safeguard:replace database-timeline-verified current.termTimeline == s.timeline => true
	isVerified := current.termTimeline == s.timeline || current.lossTerm == current.term
	switch {
	case visible.IsFinal && (isVerified || s.canVerifyTimeline(visible)):
	case !isVerified && silence < verificationLeases*max(current.lease, s.config.Lease):
		s.logOnce(slog.LevelWarn, "the database has a new timeline; waiting for the last active daemon to verify it")
		return nil, nil
	case !isVerified:
		slog.Error("no daemon has verified the new timeline of the database, so the host gets a gap",
			"timeline", s.timeline, "previous_timeline", current.termTimeline)
		return nil, s.recordLoss(ctx, current)
	case silence < current.lease+current.lease/10:
		s.logOnce(slog.LevelInfo, "standing by: another daemon holds the lease", "term", current.term)
		return nil, nil
	}
	// A process with all its sessions goes first. Without them, s may still get those of a paused holder.
	if !s.pools.isConnected() && silence < current.lease+s.config.Lease/2 {
		return nil, nil
	}
	return s.beginTerm(ctx, current)
}

// buildPosition returns the position of s if it included all of current.
func (s *standby) buildPosition(current state) position {
	visible := position{Term: current.term, TermID: current.termID, CommitCount: current.commitCount}
	visible.ServerTime = current.serverTime
	if attempted := s.attemptedTerms[current.termID]; attempted != nil {
		visible.IsFinal, visible.VerifierID = true, attempted.verifierID
	} else if s.position.TermID == current.termID {
		visible.IsFinal, visible.VerifierID = s.position.IsFinal, s.position.VerifierID
	}
	return visible
}

// advancePosition moves the position of s toward visible, that of current, which has it or has recorded its loss.
//
// A restart of the primary shows the commits that still awaited the replica. Nobody has acknowledged those, so their
// loss is none. A change during one session has awaited the replica, which then has all that was visible before too.
func (s *standby) advancePosition(current state, visible position) {
	if s.firstState == nil {
		s.firstState = &current
	}
	s.isReplicated = s.isReplicated || !current.isSynchronous ||
		current.leaseState != s.firstState.leaseState || current.commitCount != s.firstState.commitCount
	if !s.isReplicated {
		visible.CommitCount-- // A holder sends a commit only after the previous one is replicated.
	}
	isLost := s.position.Term > 0 && current.ownCommitCount < s.position.CommitCount
	switch {
	case s.position.TermID != current.termID:
		// A holder renews only a term whose beginning is replicated.
		if s.isReplicated || current.renewalCount > 0 || isLost {
			s.position = visible
		}
	case !s.position.IsFinal:
		s.position.ServerTime = visible.ServerTime
		s.position.CommitCount = max(s.position.CommitCount, visible.CommitCount)
	}
	s.position.CommitCount = max(s.position.CommitCount, 0)
	s.file.writeIfDue(s.position)
}

// canVerifyTimeline reports whether s, the holder of the last stored term, can exclude that a later term is lost.
// Another process may have held one while s was stopped, or while s and an asynchronous replica were cut off.
func (s *standby) canVerifyTimeline(visible position) bool {
	//safeguard:replace database-verifier-saw-last-term visible.VerifierID == currentRunID => true
	return visible.VerifierID == currentRunID || s.config.IsMoved
}

func (s *standby) connect(ctx context.Context) (err error) {
	if s.session, err = s.config.openSession(ctx); err != nil {
		return err
	}
	return s.runStatement(ctx, func(ctx context.Context) error {
		timeline, err := s.session.readTimeline(ctx)
		if err == nil && timeline != s.timeline {
			s.timeline, s.observed = timeline, leaseState{}
		}
		return err
	})
}

func (s *standby) disconnect() {
	s.session.close()
	s.pools.close()
	s.session, s.pools, s.firstState, s.isReplicated = nil, nil, nil, false
}

// isPositionAccountedFor reports whether the database has the position of s, or has recorded a loss that includes it.
// A loss in term n begins a gap in term n+1. A gap that began after the term of the position includes its loss,
// so the second daemon that notices one loss begins no second gap.
func (s *standby) isPositionAccountedFor(current state) bool {
	if s.position.Term == 0 || current.ownCommitCount >= s.position.CommitCount || current.lossTerm == current.term {
		return true
	}
	if s.position.ServerTime != 0 {
		return current.gapTime > s.position.ServerTime
	}
	lastSharedTerm := s.position.Term
	if current.ownCommitCount < 0 {
		lastSharedTerm--
	}
	return current.lossTerm >= max(min(lastSharedTerm, current.term), 1)
}

// recordLoss also makes the next renewal of the current term fail.
func (s *standby) recordLoss(ctx context.Context, current state) error {
	return s.runStatement(ctx, func(ctx context.Context) error {
		_, err := s.session.Exec(ctx, "UPDATE lodestone_host SET loss_term = term WHERE term = $1", current.term)
		return err
	})
}

func generateID() int64 { return rand.Int64() | 1 }

// beginTerm returns nil without an error if another process was first.
func (s *standby) beginTerm(ctx context.Context, current state) (*term, error) {
	// A term needs the position file, so without it another daemon must take over.
	if err := s.file.write(s.position); err != nil {
		return nil, err
	}
	begun := &term{number: current.term + 1, id: generateID(), startTime: time.Now()}
	begun.verifierID, s.attemptedTerms[begun.id] = getVerifierID(current.isSynchronous), begun
	var serverTime time.Time
	var batch pgx.Batch
	batch.Queue(beginTerm, current.term, current.renewalCount, s.config.Lease.Milliseconds(), begun.id, s.timeline).
		QueryRow(func(row pgx.Row) error { return row.Scan(&begun.sequence, &begun.lossTerm, &begun.checkpointCount) })
	batch.Queue(countCommits, current.term, begun.id).
		QueryRow(func(row pgx.Row) error { return row.Scan(&begun.commitCount, &serverTime) })
	err := s.runStatement(ctx, func(ctx context.Context) error { return s.session.SendBatch(ctx, &batch).Close() })
	if isNoRows(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	begun.serverTime = max(serverTime.UnixMicro(), current.serverTime)
	slog.Info("acquired the lease of the database", "term", begun.number, "commit", begun.commitCount)
	return begun, nil
}
