package pgstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"example.com/lodestone/internal/rowstore"
)

var errReadOnly = errors.New("the transaction is read-only")

// changeSet holds the uncommitted rows of a transaction. A nil value is a deletion.
type changeSet = btree.BTreeG[Row]

func newChangeSet() *changeSet {
	return btree.NewG(treeDegree, func(a, b Row) bool { return bytes.Compare(a.Key, b.Key) < 0 })
}

// transaction implements rowstore.Rows. It holds no connection and no lock.
type transaction struct {
	store    *Store
	base     *version
	sequence uint64
	readErr  error
	// changes is nil in a View. inherited is the changes of the parent in a worker of RunInParallel, or nil.
	changes, inherited *changeSet
	// undoLog has what each change has replaced in changes.
	undoLog []undoRecord
}

type undoRecord struct {
	Row
	existed bool
}

func (s *Store) beginTransaction() *transaction {
	base := s.head.Load()
	return &transaction{store: s, base: base, sequence: base.sequence}
}

func (t *transaction) Sequence() uint64         { return t.sequence }
func (t *transaction) SetSequence(value uint64) { t.sequence = value }

func (t *transaction) Get(key []byte) []byte {
	if rows := t.readPage(pageRequest{keyRange{key, buildNextKey(key)}, false, minPageRows}).rows; len(rows) > 0 {
		return rows[0].Value
	}
	return nil
}

func (t *transaction) Ascend(start, end []byte) iter.Seq2[[]byte, []byte] {
	return t.scanRows(pageRequest{keyRange{start, end}, false, minPageRows})
}

func (t *transaction) Descend(start, end []byte) iter.Seq2[[]byte, []byte] {
	return t.scanRows(pageRequest{keyRange{start, end}, true, minPageRows})
}

func (t *transaction) scanRows(first pageRequest) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for request := first; !request.isEmpty() && t.readErr == nil; {
			result := t.readPage(request)
			rows := slices.All(result.rows)
			if request.isDescending {
				rows, request.end = slices.Backward(result.rows), result.start
			} else {
				request.start = result.end
			}
			for _, row := range rows {
				if !yield(row.Key, row.Value) {
					return
				}
			}
			request.rowLimit = min(pageGrowth*request.rowLimit, maxPageRows)
		}
	}
}

// readPage is [Store.readPage] with the changes of t. After a failure its page has no row.
func (t *transaction) readPage(request pageRequest) (result page) {
	if t.readErr == nil {
		result, t.readErr = t.store.readPage(t.base, request)
	}
	if t.readErr != nil {
		return page{}
	}
	for _, changes := range [...]*changeSet{t.inherited, t.changes} {
		if changes != nil {
			result.rows = applyChanges(result.rows, listChanges(changes, result.keyRange))
		}
	}
	return result
}

func listChanges(changes *changeSet, keys keyRange) (rows []Row) {
	changes.AscendRange(Row{Key: keys.start}, Row{Key: keys.end}, func(row Row) bool {
		rows = append(rows, row)
		return true
	})
	return rows
}

func (t *transaction) Put(key, value []byte) error { return t.addChange(Row{key, replaceNil(value)}) }
func (t *transaction) Delete(key []byte) error     { return t.addChange(Row{Key: key}) }

func (t *transaction) addChange(change Row) error {
	switch {
	case t.changes == nil:
		return errReadOnly
	case len(change.Key) < partitionSize:
		return fmt.Errorf("the key has %d bytes, expected at least %d", len(change.Key), partitionSize)
	}
	record := undoRecord{}
	record.Row, record.existed = t.changes.ReplaceOrInsert(change)
	record.Key = change.Key
	t.undoLog = append(t.undoLog, record)
	return t.readErr
}

func (t *transaction) RunAtomically(access func() error) error {
	saved := *t
	err := access()
	err = cmp.Or(t.readErr, err)
	if err == nil {
		return nil
	}
	for _, record := range slices.Backward(t.undoLog[len(saved.undoLog):]) {
		if record.existed {
			t.changes.ReplaceOrInsert(record.Row)
		} else {
			t.changes.Delete(record.Row)
		}
	}
	*t = saved
	return err
}

func (t *transaction) RunInParallel(count, workerCount int, write func(rowstore.Rows, int) error) error {
	var nextIndex atomic.Int64
	runWorker := func(rows *transaction) (err error) {
		for index := nextIndex.Add(1) - 1; index < int64(count) && err == nil; index = nextIndex.Add(1) - 1 {
			err = write(rows, int(index))
			err = cmp.Or(rows.readErr, err)
		}
		return err
	}
	if workerCount < 2 || t.changes == nil || t.inherited != nil {
		return runWorker(t)
	}
	forks, errs := make([]transaction, workerCount), make([]error, workerCount)
	var workers sync.WaitGroup
	for index := range forks {
		forks[index] = *t
		fork := &forks[index]
		fork.inherited, fork.changes, fork.undoLog = t.changes, newChangeSet(), nil
		workers.Go(func() { errs[index] = runWorker(fork) })
	}
	workers.Wait()
	for index := range forks {
		forks[index].changes.Ascend(func(change Row) bool { return t.addChange(change) == nil })
	}
	return cmp.Or(errs...)
}
