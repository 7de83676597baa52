package pgstore

import (
	"context"
	"fmt"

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
)

// appendCommit is a whole commit. The server has all of it before it takes a lock, so a paused client holds none.
const appendCommit = `
	WITH fence AS (
		UPDATE lodestone_terms SET commit_count = commit_count + 1, sequence = $4
		WHERE term = $1 AND id = $2 AND commit_count = $3 AND NOT is_ended RETURNING commit_count
	)
	INSERT INTO lodestone_log SELECT commit_count, $5, $6 FROM fence RETURNING true`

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
func (s *Store) replayLog() error {
	ctx, cancel := context.WithTimeout(s.context, queryTimeout)
	defer cancel()
	var changes columns
	var commitCount int64
	rows, _ := s.writer.Query(ctx, selectLog, s.term.checkpointCount) // ForEachRow returns the error.
	result, err := pgx.ForEachRow(rows, []any{&commitCount, &changes.keys, &changes.values}, func() error {
		if len(changes.keys) != len(changes.values) {
			return fmt.Errorf("%w: commit %d in lodestone_log is malformed", ErrConfig, commitCount)
		}
		s.log.addChanges(changes)
		return nil
	})
	if err == nil {
		err = s.checkLogLength(result.RowsAffected())
	}
	s.changeHead(func(head *snapshot) { head.active = s.log.changes.Clone() })
	return err
}

func (s *Store) checkLogLength(length int64) error {
	expected := s.term.commitCount - s.term.checkpointCount
	if length == expected {
		return nil
	}
	// A later term may have changed the log.
	row := s.writer.QueryRow(s.context, "SELECT true FROM lodestone_checkpoint WHERE term_id = $1", s.term.id)
	if row.Scan(nil) != nil {
		return errTermEnded
	}
	return fmt.Errorf("%w: lodestone_log has %d commits, expected %d; restore all tables from one backup",
		ErrConfig, length, expected)
}

// commit logs the changes of t in one round trip, stores the position, and then publishes them.
// The caller holds writerMutex.
func (s *Store) commit(t *transaction) error {
	changes := columns{make([][]byte, 0, t.changes.Len()), make([][]byte, 0, t.changes.Len())}
	t.changes.Ascend(func(change Row) bool {
		changes.addRow(change)
		return true
	})
	ctx, cancel := context.WithTimeout(s.context, queryTimeout)
	defer cancel()
	err := s.writer.QueryRow(ctx, appendCommit, s.term.number, s.term.id, t.state.commitCount, t.sequence,
		changes.keys, changes.values).Scan(nil)
	if isNoRows(err) {
		return errTermEnded
	} else if err := s.writer.checkCommit(err); err != nil {
		return err
	}
	next := s.getPosition(false)
	next.CommitCount++
	//safeguard:replace database-position-precedes-answer overwritePosition(s.openPosition, next) => error(nil)
	if err := overwritePosition(s.openPosition, next); err != nil {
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
