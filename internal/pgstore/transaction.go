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

// changeSetDegree keeps the nodes small, since each commit copies those on the paths that it changes.
const changeSetDegree = 4

// changeSet holds the newest change of each key. A nil value is a deletion.
type changeSet = btree.BTreeG[Row]

func newChangeSet() *changeSet {
	return btree.NewG(changeSetDegree, func(a, b Row) bool { return bytes.Compare(a.Key, b.Key) < 0 })
}

// transaction implements rowstore.Rows. It holds no connection and no lock.
type transaction struct {
	store    *Store
	state    *snapshot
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
	state := s.head.Load()
	return &transaction{store: s, state: state, sequence: state.sequence}
}

func (t *transaction) Sequence() uint64         { return t.sequence }
func (t *transaction) SetSequence(value uint64) { t.sequence = value }

func (t *transaction) Get(key []byte) []byte {
	layers := t.listLayers()
	for _, changes := range slices.Backward(layers[:]) {
		if changes == nil || t.readErr != nil {
			continue
		}
		if change, exists := changes.Get(Row{Key: key}); exists {
			return change.Value
		}
	}
	if rows := t.readBasePage(pageRequest{keyRange{key, buildNextKey(key)}, false, minPageRows}).rows; len(rows) > 0 {
		return rows[0].Value
	}
	return nil
}

// listLayers returns, oldest first, the changes that the base of t lacks. Each may be nil.
func (t *transaction) listLayers() [4]*changeSet {
	return [...]*changeSet{t.state.frozen, t.state.active, t.inherited, t.changes}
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

// readBasePage is [Store.readPage]. After a failure its page is empty.
func (t *transaction) readBasePage(request pageRequest) (result page) {
	if t.readErr == nil {
		result, t.readErr = t.store.readPage(t.state.base, request)
	}
	if t.readErr != nil {
		return page{}
	}
	return result
}

// readPage is readBasePage with the layers of t.
func (t *transaction) readPage(request pageRequest) page {
	result := t.readBasePage(request)
	for _, changes := range t.listLayers() {
		if changes != nil && !result.isEmpty() {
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

func listAllChanges(changes *changeSet) []Row {
	rows := make([]Row, 0, changes.Len())
	changes.Ascend(func(row Row) bool {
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
