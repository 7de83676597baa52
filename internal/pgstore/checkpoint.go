package pgstore

import (
	"context"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5"
)

// selectValues precedes writeRows, so that no lock is held while its result waits for a slow client.
const selectValues = "SELECT key, value FROM lodestone_rows WHERE key = ANY($1)"

// writeRows is a whole checkpoint. Like appendCommit, it is one statement.
const writeRows = `
	WITH fence AS (
		UPDATE lodestone_checkpoint SET commit_count = $3 WHERE term_id = $1 AND commit_count = $2 RETURNING true
	), truncated AS (
		DELETE FROM lodestone_log WHERE commit_count > $2 AND commit_count <= $3 AND EXISTS (SELECT FROM fence)
	), deleted AS (
		DELETE FROM lodestone_rows WHERE key = ANY($4) AND EXISTS (SELECT FROM fence)
	), inserted AS (
		INSERT INTO lodestone_rows SELECT unnest($5::bytea[]), unnest($6::bytea[]) WHERE EXISTS (SELECT FROM fence)
	), replaced AS (
		INSERT INTO lodestone_rows SELECT unnest($7::bytea[]), unnest($8::bytea[]) WHERE EXISTS (SELECT FROM fence)
		ON CONFLICT (key) DO UPDATE SET value = excluded.value
	)
	SELECT * FROM fence`

// columns is rows as two arrays.
type columns struct{ keys, values [][]byte }

func (c *columns) addRow(row Row) {
	c.keys, c.values = append(c.keys, row.Key), append(c.values, row.Value)
}

// checkpointPlan is the arguments of one checkpoint.
type checkpointPlan struct {
	// previousRows lacks the values of uncachedKeys.
	previousRows              []Row
	uncachedKeys, deletedKeys [][]byte
	// inserted has the rows that are known to be new, which cost the server less.
	inserted, replaced columns
}

// splitByPartition yields the runs of the ascending rows that share a partition.
func splitByPartition(rows []Row) iter.Seq[[]Row] {
	return func(yield func([]Row) bool) {
		for start, end := 0, 0; start < len(rows); start = end {
			for end < len(rows) && partitionID(rows[end].Key) == partitionID(rows[start].Key) {
				end++
			}
			if !yield(rows[start:end]) {
				return
			}
		}
	}
}

func (s *Store) planCheckpoint(changes []Row) *checkpointPlan {
	plan := &checkpointPlan{previousRows: make([]Row, 0, len(changes))}
	for run := range splitByPartition(changes) {
		partition := s.cache.findPartition(run[0].Key)
		if partition == nil {
			partition = newCachedPartition()
		}
		partition.mutex.RLock()
		for _, change := range run {
			previous, isKnown := partition.findValue(change.Key)
			plan.addChange(change, previous, isKnown)
		}
		partition.mutex.RUnlock()
	}
	return plan
}

func (p *checkpointPlan) addChange(change Row, previous []byte, isKnown bool) {
	p.previousRows = append(p.previousRows, Row{change.Key, previous})
	if !isKnown {
		p.uncachedKeys = append(p.uncachedKeys, change.Key)
	}
	switch isNew := isKnown && previous == nil; {
	case change.Value == nil && isNew:
	case change.Value == nil:
		p.deletedKeys = append(p.deletedKeys, change.Key)
	case isNew:
		p.inserted.addRow(change)
	default:
		p.replaced.addRow(change)
	}
}

// writeCheckpoint moves the frozen changes of state from the log into the rows, and then into the cache.
// It returns the version that has them.
func (s *Store) writeCheckpoint(state *snapshot) (*version, error) {
	changes := listAllChanges(state.frozen)
	plan := s.planCheckpoint(changes)
	err := s.pools.checkpointer.run(s.context, maxStallTimeout, maxStallTimeout,
		func(ctx context.Context, checkpointer *session) error {
			return s.sendCheckpoint(ctx, checkpointer, state, plan)
		})
	if err != nil {
		return nil, err
	}
	next := newVersion(state.commitCount)
	next.previousRows = plan.previousRows
	state.base.next.Store(next)
	close(state.base.hasNext)
	for run := range splitByPartition(changes) {
		if partition := s.cache.findPartition(run[0].Key); partition != nil {
			s.cache.changePartition(partition, func() {
				for _, change := range run {
					partition.applyChange(change)
				}
			})
		}
	}
	return next, nil
}

// sendCheckpoint also completes plan.previousRows.
func (s *Store) sendCheckpoint(ctx context.Context, checkpointer *session, state *snapshot, plan *checkpointPlan) error {
	var batch pgx.Batch
	if len(plan.uncachedKeys) > 0 {
		batch.Queue(selectValues, plan.uncachedKeys).Query(func(rows pgx.Rows) error {
			var row Row
			_, err := pgx.ForEachRow(rows, []any{&row.Key, &row.Value}, func() error {
				index, _ := slices.BinarySearchFunc(plan.previousRows, row.Key, compareRowKey)
				plan.previousRows[index].Value = row.Value
				return nil
			})
			return err
		})
	}
	batch.Queue(writeRows, s.term.id, state.base.commitCount, state.commitCount, plan.deletedKeys,
		plan.inserted.keys, plan.inserted.values, plan.replaced.keys, plan.replaced.values,
	).QueryRow(func(row pgx.Row) error { return row.Scan(nil) })
	err := checkpointer.SendBatch(ctx, &batch).Close()
	if isNoRows(err) {
		return errTermEnded
	}
	return checkpointer.checkCommit(err)
}
