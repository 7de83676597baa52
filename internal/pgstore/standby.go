package pgstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"
)

const (
	pollInterval = 50 * time.Millisecond
	// reconnectInterval replaces pollInterval after a failure.
	reconnectInterval = 200 * time.Millisecond
	// verificationLeases is the number of leases for which a standby on a new timeline waits for the last holder.
	verificationLeases = 4
)

// timelineExpression changes with a promotion, a point-in-time recovery, an upgrade and the restore of a dump.
const timelineExpression = `concat_ws('/', (SELECT system_identifier FROM pg_control_system()),
	left(pg_walfile_name(pg_current_wal_lsn()), 8), (SELECT oid FROM pg_database WHERE datname = current_database()),
	'lodestone_terms'::regclass::oid)`

// isSynchronousExpression is true if each commit, and so each takeover, awaits a replica.
const isSynchronousExpression = `current_setting('synchronous_standby_names') <> ''`

const selectState = `
	SELECT format_version, key_check, is_staged, renewal_count, lease_ms, loss_term, t.term, id, timeline, commit_count,
		coalesce((SELECT commit_count FROM lodestone_terms WHERE term = $1 AND id = $2), -1),
		` + isSynchronousExpression + `
	FROM lodestone_host h JOIN lodestone_terms t USING (term)`

// beginTerm changes nothing if the lease was renewed. It waits for a running commit or checkpoint of the previous term.
const beginTerm = `
	WITH lease AS (
		UPDATE lodestone_host SET term = term + 1, renewal_count = 0, lease_ms = $3
		WHERE term = $1 AND renewal_count = $2 RETURNING loss_term
	), previous AS (
		UPDATE lodestone_terms SET is_ended = true WHERE term = $1 AND EXISTS (SELECT FROM lease)
		RETURNING commit_count, sequence
	), checkpoint AS (
		UPDATE lodestone_checkpoint SET term_id = $4 WHERE EXISTS (SELECT FROM lease) RETURNING commit_count
	), next AS (
		INSERT INTO lodestone_terms SELECT $1 + 1, $4, $5, commit_count, sequence FROM previous
	)
	SELECT previous.commit_count, sequence, loss_term, checkpoint.commit_count
	FROM lease LEFT JOIN previous ON true LEFT JOIN checkpoint ON true`

// leaseState changes with each renewal.
type leaseState struct{ termID, renewalCount int64 }

// state is what a standby reads in one poll.
type state struct {
	leaseState
	term, commitCount, lossTerm int64
	lease                       time.Duration
	// termTimeline is the timeline on which the term began.
	termTimeline string
	// ownCommitCount is the stored commit count of the term of the standby's position, or -1 if that term is missing.
	ownCommitCount int64
	isSynchronous  bool
}

// standby is one call of Acquire.
type standby struct {
	config   *Config
	file     *positionFile
	position position
	// session is nil while there is no connection. timeline is that of its server.
	session  *session
	timeline string
	// observed has been the state of the lease on this timeline since observationTime.
	observed        leaseState
	observationTime time.Time
	// attemptedTerms has, by ID, the terms that s may have begun without learning so. They have no commit.
	attemptedTerms map[int64]*term
	loggedMessage  string
}

// Acquire waits until no other process holds the lease, and returns the Store. It also waits while the database is
// unreachable, and logs each reason once. The errors to expect are that of ctx, and one that wraps [ErrConfig].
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
			return openStore(s.config, s.file, s.session, begun)
		}
		delay := pollInterval
		if err != nil {
			s.session.close()
			s.session, delay, err = nil, reconnectInterval, classifyError(err)
		}
		if errors.Is(err, ErrConfig) {
			return nil, errors.Join(err, file.writeIfChanged(s.position))
		} else if err != nil && ctx.Err() == nil {
			s.logOnce(slog.LevelWarn, "waiting for the database", "error", err)
		}
		select {
		case <-ctx.Done():
			s.session.close()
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
	ctx, cancel := context.WithTimeout(ctx, s.config.Lease)
	defer cancel()
	current, err := s.readState(ctx)
	if err != nil {
		return nil, err
	}
	//safeguard:false database-lower-commit-is-a-loss
	if !s.isPositionAccountedFor(current) {
		slog.Error("the database has lost commits, so the host gets a gap", "known_term", s.position.Term,
			"known_commit", s.position.CommitCount, "stored_term", current.term, "stored_commit", current.commitCount)
		return nil, s.recordLoss(ctx, current)
	}
	s.advancePosition(current)
	if current.leaseState != s.observed {
		s.observed, s.observationTime = current.leaseState, time.Now()
	}
	silence := time.Since(s.observationTime)
	//safeguard:replace database-timeline-verified current.termTimeline == s.timeline => true
	isVerified := current.termTimeline == s.timeline || current.lossTerm == current.term
	switch {
	case s.position.IsFinal && (isVerified || s.canVerifyTimeline()):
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
	return s.beginTerm(ctx, current)
}

// advancePosition moves the position of s to current, which has it or has recorded its loss.
func (s *standby) advancePosition(current state) {
	if attempted := s.attemptedTerms[current.termID]; attempted != nil {
		s.position = position{IsFinal: true, VerifierID: attempted.verifierID}
	} else if s.position.TermID != current.termID {
		s.position = position{}
	}
	s.position.Term, s.position.TermID, s.position.CommitCount = current.term, current.termID, current.commitCount
	s.file.writeIfDue(s.position)
}

// canVerifyTimeline reports whether s, the holder of the last stored term, can exclude that a later term is lost.
// Another process may have held one while s was stopped, or while s and an asynchronous replica were cut off.
func (s *standby) canVerifyTimeline() bool {
	//safeguard:replace database-verifier-saw-last-term s.position.VerifierID == currentRunID => true
	return s.position.VerifierID == currentRunID || s.config.IsMoved
}

func (s *standby) connect(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	s.session, err = s.config.openSession(ctx)
	if err != nil {
		return err
	}
	previous := s.timeline
	err = s.session.QueryRow(ctx, "SELECT "+timelineExpression).Scan(&s.timeline)
	if s.timeline != previous {
		s.observed = leaseState{}
	}
	return err
}

func (s *standby) readState(ctx context.Context) (current state, err error) {
	var version, leaseMilliseconds int64
	var keyCheck []byte
	var isStaged bool
	err = s.session.QueryRow(ctx, selectState, s.position.Term, s.position.TermID).Scan(
		&version, &keyCheck, &isStaged, &current.renewalCount, &leaseMilliseconds, &current.lossTerm, &current.term,
		&current.termID, &current.termTimeline, &current.commitCount, &current.ownCommitCount, &current.isSynchronous)
	current.lease = time.Duration(leaseMilliseconds) * time.Millisecond
	switch {
	case isNoRows(err):
		err = errNoHost
	case err != nil:
	case version != formatVersion:
		err = fmt.Errorf("%w: the tables have format version %d, expected %d", ErrConfig, version, formatVersion)
	case !bytes.Equal(keyCheck, s.config.KeyCheck):
		err = fmt.Errorf("%w: the database holds another host than that of the key file", ErrConfig)
	case isStaged:
		err = fmt.Errorf("%w: the move is unfinished; run 'lodestone wallet move-to-database' again", ErrConfig)
	}
	return current, err
}

// isPositionAccountedFor reports whether the database has the position of s, or has recorded a loss that includes it.
// A loss in term n begins a gap in term n+1, so the second daemon that notices one loss begins no second gap.
func (s *standby) isPositionAccountedFor(current state) bool {
	if s.position.Term == 0 || current.ownCommitCount >= s.position.CommitCount {
		return true
	}
	lastSharedTerm := s.position.Term
	if current.ownCommitCount < 0 {
		lastSharedTerm--
	}
	return current.lossTerm >= max(min(lastSharedTerm, current.term), 1)
}

// recordLoss also makes the next renewal of the current term fail.
func (s *standby) recordLoss(ctx context.Context, current state) error {
	_, err := s.session.Exec(ctx, "UPDATE lodestone_host SET loss_term = term WHERE term = $1", current.term)
	return s.session.checkCommit(err)
}

func generateID() int64 { return rand.Int64() | 1 }

// beginTerm returns nil without an error if another process was first.
func (s *standby) beginTerm(ctx context.Context, current state) (*term, error) {
	begun := &term{number: current.term + 1, id: generateID(), startTime: time.Now()}
	begun.verifierID, s.attemptedTerms[begun.id] = getVerifierID(current.isSynchronous), begun
	err := s.session.QueryRow(ctx, beginTerm, current.term, current.renewalCount, s.config.Lease.Milliseconds(),
		begun.id, s.timeline).Scan(&begun.commitCount, &begun.sequence, &begun.lossTerm, &begun.checkpointCount)
	if isNoRows(err) {
		return nil, nil
	} else if err := s.session.checkCommit(err); err != nil {
		return nil, err
	}
	slog.Info("acquired the lease of the database", "term", begun.number, "commit", begun.commitCount)
	return begun, nil
}
