package pgstore

import (
	"context"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5"
)

// selectValues precedes writeRows, so that no lock is held while its result waits for a slow client.
const selectValues = "SELECT key, value FROM lodestone_rows WHERE key = ANY($1)"

// writeRows is a whole commit. The server has all of it before it takes a lock, so a paused client holds none.
const writeRows = `
	WITH fence AS (
		UPDATE lodestone_terms SET commit_count = commit_count + 1, sequence = $4
		WHERE term = $1 AND id = $2 AND commit_count = $3 AND NOT is_ended RETURNING true
	), deleted AS (
		DELETE FROM lodestone_rows WHERE key = ANY($5) AND EXISTS (SELECT FROM fence)
	), inserted AS (
		INSERT INTO lodestone_rows SELECT unnest($6::bytea[]), unnest($7::bytea[]) WHERE EXISTS (SELECT FROM fence)
	), replaced AS (
		INSERT INTO lodestone_rows SELECT unnest($8::bytea[]), unnest($9::bytea[]) WHERE EXISTS (SELECT FROM fence)
		ON CONFLICT (key) DO UPDATE SET value = excluded.value
	)
	SELECT * FROM fence`

// columns is rows as two arrays.
type columns struct{ keys, values [][]byte }

func (c *columns) addRow(row Row) {
	c.keys, c.values = append(c.keys, row.Key), append(c.values, row.Value)
}

// commitPlan is the arguments of one commit.
type commitPlan struct {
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

func (s *Store) planCommit(changes []Row) *commitPlan {
	plan := &commitPlan{previousRows: make([]Row, 0, len(changes))}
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

func (p *commitPlan) addChange(change Row, previous []byte, isKnown bool) {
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

// commit stores the changes of t in one round trip, and then publishes them. The caller holds writerMutex.
func (s *Store) commit(t *transaction) error {
	changes := make([]Row, 0, t.changes.Len())
	t.changes.Ascend(func(change Row) bool {
		changes = append(changes, change)
		return true
	})
	plan := s.planCommit(changes)
	if err := s.sendCommit(t, plan); err != nil {
		return err
	}
	next := newVersion(t.base.commitCount+1, t.sequence)
	next.previousRows = plan.previousRows
	t.base.next.Store(next)
	close(t.base.hasNext)
	for run := range splitByPartition(changes) {
		if partition := s.cache.findPartition(run[0].Key); partition != nil {
			s.cache.changePartition(partition, func() {
				for _, change := range run {
					partition.applyChange(change)
				}
			})
		}
	}
	s.head.Store(next)
	return nil
}

// sendCommit also completes plan.previousRows.
func (s *Store) sendCommit(t *transaction, plan *commitPlan) error {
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
	batch.Queue(writeRows, s.term.number, s.term.id, t.base.commitCount, t.sequence, plan.deletedKeys,
		plan.inserted.keys, plan.inserted.values, plan.replaced.keys, plan.replaced.values,
	).QueryRow(func(row pgx.Row) error { return row.Scan(nil) })
	ctx, cancel := context.WithTimeout(s.context, queryTimeout)
	defer cancel()
	err := s.writer.SendBatch(ctx, &batch).Close()
	if isNoRows(err) {
		return errTermEnded
	}
	return s.writer.checkCommit(err)
}
