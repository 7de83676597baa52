package pgstore

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// defaultCheckpointSize is the size of logged changes that starts a checkpoint. It spans about a thousand
	// payments, so most rows that one of them changes several times are written once.
	defaultCheckpointSize = 4 << 20
	// From maxLogCheckpoints times that size on, commits wait for the running checkpoint.
	maxLogCheckpoints = 4
	// changeOverhead makes the size of many small changes reflect their cost.
	changeOverhead = 32
	// commitSizePerLease is the size of changes for which a commit may stall for one more lease. Socket buffers hide
	// the progress of its upload, and the server takes longer.
	commitSizePerLease = 256 << 10
)

// lastCommitExpression is the count of the last stored commit.
const lastCommitExpression = `(
	SELECT coalesce((SELECT l.commit_count FROM lodestone_log l WHERE l.commit_count > c.commit_count
		ORDER BY 1 DESC LIMIT 1), c.commit_count) FROM lodestone_checkpoint c)`

// commitFence selects the row of the term, unless that has ended or the server lacks the previous commit.
// The primary key of the log refuses a commit that is stored already.
const commitFence = `term = $1 AND id = $2 AND NOT is_ended AND (
	EXISTS (SELECT FROM lodestone_log WHERE commit_count = $3) OR (SELECT commit_count FROM lodestone_checkpoint) = $3)`

const insertCommit = "INSERT INTO lodestone_log SELECT $3 + 1, $4, $5 FROM fence RETURNING true"

// appendCommit is a whole commit. The server has all of it before it takes a lock, so a paused client holds none.
// It only locks the term's row: during a dump the server would keep, and scan, every version of an updated one.
const appendCommit = "WITH fence AS (SELECT FROM lodestone_terms WHERE " + commitFence + " FOR SHARE) " + insertCommit

// appendCommitWithSequence is for a commit that changes the sequence.
const appendCommitWithSequence = "WITH fence AS (UPDATE lodestone_terms SET sequence = $6 WHERE " + commitFence +
	" RETURNING true) " + insertCommit

const selectLog = "SELECT commit_count, keys, new_values FROM lodestone_log WHERE commit_count > $1 ORDER BY 1"

// snapshot is the state after one commit. It is immutable.
type snapshot struct {
	commitCount int64
	sequence    uint64
	base        *version
	// frozen has the changes of the running checkpoint, and active the later ones. Either may be nil.
	frozen, active *changeSet
}

// logBuffer is the logged changes that no checkpoint has taken yet.
type logBuffer struct {
	changes              *changeSet
	size, checkpointSize int
	// checkpointDone is closed when the latest checkpoint has ended. It is nil before the first.
	checkpointDone chan struct{}
}

func (b *logBuffer) addChanges(changes columns) {
	for index, key := range changes.keys {
		b.changes.ReplaceOrInsert(Row{key, changes.values[index]})
		b.size += changeOverhead + len(key) + len(changes.values[index])
	}
}

func (s *Store) changeHead(change func(*snapshot)) *snapshot {
	s.headMutex.Lock()
	defer s.headMutex.Unlock()
	next := *s.head.Load()
	change(&next)
	s.head.Store(&next)
	return &next
}

// replayLog reads the commits that earlier terms have logged since the last checkpoint.
func (s *Store) replayLog(ctx context.Context, reader *session) error {
	s.log.changes, s.log.size = newChangeSet(), 0
	var changes columns
	var commitCount, length int64
	var batch pgx.Batch
	batch.Queue("SELECT set_config('statement_timeout', '0', true)") // It would include the transfer of the result.
	batch.Queue(selectLog, s.term.checkpointCount).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, []any{&commitCount, &changes.keys, &changes.values}, func() error {
			if length++; len(changes.keys) != len(changes.values) {
				return fmt.Errorf("%w: commit %d in lodestone_log is malformed", errContent, commitCount)
			}
			s.log.addChanges(changes)
			return nil
		})
		return err
	})
	err := reader.SendBatch(ctx, &batch).Close()
	if err == nil {
		err = s.checkLogLength(ctx, reader, length)
	}
	s.changeHead(func(head *snapshot) { head.active = s.log.changes.Clone() })
	return err
}

func (s *Store) checkLogLength(ctx context.Context, reader *session, length int64) error {
	expected := s.term.commitCount - s.term.checkpointCount
	if length == expected {
		return nil
	}
	// A later term may have changed the log.
	row := reader.QueryRow(ctx, "SELECT true FROM lodestone_checkpoint WHERE term_id = $1", s.term.id)
	if err := row.Scan(nil); isNoRows(err) {
		return errTermEnded
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: lodestone_log has %d commits, expected %d; restore all tables from one backup",
		errContent, length, expected)
}

// commit logs the changes of t in one round trip, stores the position, and then publishes them.
// The caller holds writerMutex.
func (s *Store) commit(t *transaction) error {
	changes := columns{make([][]byte, 0, t.changes.Len()), make([][]byte, 0, t.changes.Len())}
	size := 0
	t.changes.Ascend(func(change Row) bool {
		changes.addRow(change)
		size += len(change.Key) + len(change.Value)
		return true
	})
	statement, arguments := appendCommit, []any{s.term.number, s.term.id, t.state.commitCount, changes.keys, changes.values}
	if t.sequence != t.state.sequence {
		statement, arguments = appendCommitWithSequence, append(arguments, t.sequence)
	}
	timeout := s.config.Lease + min(s.config.Lease*time.Duration(size/commitSizePerLease), maxStallTimeout)
	err := s.pools.writer.run(s.context, timeout, timeout, func(ctx context.Context, writer *session) error {
		return writer.checkCommit(writer.QueryRow(ctx, statement, arguments...).Scan(nil))
	})
	if isNoRows(err) {
		return errTermEnded
	} else if err != nil {
		return err
	}
	next := s.getPosition(false)
	next.CommitCount++
	watchdog := s.startPositionWatchdog(s.config.Lease)
	//safeguard:replace database-position-precedes-answer overwritePosition(s.openPosition, next) => error(nil)
	err = overwritePosition(s.openPosition, next)
	if watchdog.Stop(); err != nil {
		return err
	}
	s.log.addChanges(changes)
	head := s.changeHead(func(head *snapshot) {
		head.commitCount, head.sequence, head.active = head.commitCount+1, t.sequence, s.log.changes.Clone()
	})
	dueCount := s.log.size / s.log.checkpointSize
	if dueCount > 0 && head.frozen == nil || dueCount >= maxLogCheckpoints {
		s.startCheckpoint()
	}
	return nil
}

// startCheckpoint waits for the previous checkpoint, and starts one of all logged changes.
// The caller holds writerMutex.
func (s *Store) startCheckpoint() {
	if s.log.checkpointDone != nil {
		<-s.log.checkpointDone
	}
	done := make(chan struct{})
	s.log.checkpointDone = done
	if s.Err() != nil {
		close(done)
		return
	}
	state := s.changeHead(func(head *snapshot) { head.frozen, head.active = s.log.changes, nil })
	s.log.changes, s.log.size = newChangeSet(), 0
	s.workers.Go(func() {
		defer close(done)
		base, err := s.writeCheckpoint(state)
		if err != nil {
			_ = s.fail(err)
			return
		}
		s.changeHead(func(head *snapshot) { head.base, head.frozen = base, nil })
	})
}
