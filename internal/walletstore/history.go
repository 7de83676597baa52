package walletstore

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// A listing reads chunks that grow from minChunkSize to maxChunkSize bytes. Each is a
// transaction of its own, so that a slow reader neither blocks nor bloats the file.
const (
	minChunkSize = 4 << 10
	maxChunkSize = 256 << 10
)

func (t transaction) readOperation(number walletNumber, id uint64) (*Operation, error) {
	key := buildRowKey(number, tableOperation, id)
	return t.decodeOperation(key, t.rows.Get(key))
}

// findOperations returns the operations with term, oldest first.
func (t transaction) findOperations(number walletNumber, term string) (operations []*Operation, err error) {
	for _, id := range t.listIndexedIDs(number, term) {
		operation, err := t.readOperation(number, id)
		if err != nil {
			return nil, err
		}
		if slices.Contains(listHeadTerms(operation), term) {
			operations = append(operations, operation)
		}
	}
	return operations, nil
}

func (t transaction) putOperationRow(number walletNumber, operation *Operation) error {
	if err := t.putSummaryRow(number, operation); err != nil {
		return err
	}
	return t.putRow(buildRowKey(number, tableOperation, operation.ID), appendOperation(nil, operation))
}

// putOperation writes operation and brings its index rows up to date. previous is its stored state, or nil.
func (t transaction) putOperation(number walletNumber, operation, previous *Operation) error {
	var terms, indexedTerms []string
	if previous == nil {
		terms = listTerms(operation)
	} else {
		terms, indexedTerms = listHeadTerms(operation), listHeadTerms(previous)
	}
	for _, term := range terms {
		if slices.Contains(indexedTerms, term) {
			continue
		}
		if err := t.rows.Put(t.keys.buildIndexKey(number, term, operation.ID), nil); err != nil {
			return err
		}
	}
	for _, term := range indexedTerms {
		if slices.Contains(terms, term) {
			continue
		}
		if err := t.rows.Delete(t.keys.buildIndexKey(number, term, operation.ID)); err != nil {
			return err
		}
	}
	if previous == nil {
		return t.putOperationRow(number, operation)
	}
	return t.updateOperationRows(number, operation, previous)
}

// FindOperation returns the synced operation id, or nil. Like every read of the
// history, it may return [ErrCorrupt] or [ErrClosed].
func (s *Store) FindOperation(id uint64) (*Operation, error) {
	return s.findOperation(id, transaction.decodeOperation)
}

// FindSummary is FindOperation with at most [MaxSummaryCoins] coins.
func (s *Store) FindSummary(id uint64) (*Operation, error) {
	return s.findOperation(id, transaction.decodeSummary)
}

// findOperation awaits the end of a commit that is already readable, since an older operation of it may refer to id.
func (s *Store) findOperation(id uint64, decode operationDecoder) (operation *Operation, err error) {
	err = s.view(func(t transaction) (err error) {
		key := buildRowKey(s.number, tableOperation, id)
		if value := t.rows.Get(key); value != nil {
			operation, err = decode(t, key, value)
		}
		return err
	})
	if operation != nil && id > s.syncedID.Load() {
		err = cmp.Or(err, s.Sync())
	}
	if err != nil {
		return nil, err
	}
	return operation, nil
}

func (s *Store) findOperations(term string) (operations []*Operation, err error) {
	err = s.view(func(t transaction) (err error) {
		operations, err = t.findOperations(s.number, term)
		return err
	})
	return slices.DeleteFunc(operations, func(operation *Operation) bool { return operation.ID > s.syncedID.Load() }), err
}

// ListOperationsByKey returns, oldest first, the synced operations with the idempotency key.
// If a rollback or damage has removed its send or mint, the error wraps [ErrKeyReused].
func (s *Store) ListOperationsByKey(key string) ([]*Operation, error) {
	operations, err := s.findOperations(buildKeyTerm(key))
	// A receive that saved nothing has the key too, but has left it free for the lost operation.
	if err == nil && !slices.ContainsFunc(operations, (*Operation).IsSendOrMint) {
		if err := s.checkKeyNotLost(key); err != nil {
			return nil, err
		}
	}
	return operations, err
}

// IsKeyAbsent reports whether the committed history of the wallet number certainly has no operation with the
// idempotency key. It is false after any error, and if d has lost any key. It needs no Store.
func (d *Database) IsKeyAbsent(number uint32, key string) bool {
	var ids []uint64
	err := d.file.view(func(t transaction) error {
		ids = t.listIndexedIDs(walletNumber(number), buildKeyTerm(key))
		return nil
	})
	return err == nil && len(ids) == 0 && len(d.lostKeys.Load().tags) == 0
}

// ListOpenOperations returns, oldest first, the synced operations for which IsOpen is true.
func (s *Store) ListOpenOperations() ([]*Operation, error) { return s.findOperations(termOpen) }

// ListAddressedSends implements operation.Storage.
func (s *Store) ListAddressedSends() ([]*Operation, error) { return s.findOperations(termAddressed) }

// FindOperationsByFirstCoin returns, oldest first, the synced operations of kind that
// start with version. kind is KindSend.
func (s *Store) FindOperationsByFirstCoin(kind OperationKind, version coin.Version) ([]*Operation, error) {
	return s.findOperations(buildFirstCoinTerm(kind, version))
}

// ListTemporaryOperations returns, oldest first, the synced operations whose key starts with [TemporaryKeyPrefix].
func (s *Store) ListTemporaryOperations() ([]*Operation, error) {
	return s.findOperations(termTemporaryKey)
}

// ListOperations yields the synced operations after the ID cursor, oldest first, if isAscending,
// and otherwise those before it, newest first. A cursor of 0 selects all. It ends after an error.
func (s *Store) ListOperations(cursor uint64, isAscending bool) iter.Seq2[*Operation, error] {
	return s.listOperations(cursor, isAscending, transaction.decodeOperation)
}

// ListSummaries is ListOperations with at most [MaxSummaryCoins] coins in each operation.
func (s *Store) ListSummaries(cursor uint64, isAscending bool) iter.Seq2[*Operation, error] {
	return s.listOperations(cursor, isAscending, transaction.decodeSummary)
}

func (s *Store) listOperations(cursor uint64, isAscending bool, decode operationDecoder) iter.Seq2[*Operation, error] {
	return func(yield func(*Operation, error) bool) {
		cursor, lastID := cursor, s.syncedID.Load()
		if !isAscending && (cursor == 0 || cursor > lastID) {
			cursor = min(lastID, math.MaxUint64-1) + 1
		}
		for chunkSize := minChunkSize; ; chunkSize = min(2*chunkSize, maxChunkSize) {
			var chunk []*Operation
			err := s.view(func(t transaction) (err error) {
				chunk, err = t.readOperations(s.number, cursor, isAscending, chunkSize, decode)
				return err
			})
			if err != nil {
				yield(nil, err)
			}
			if err != nil || len(chunk) == 0 {
				return
			}
			for _, operation := range chunk {
				if cursor = operation.ID; cursor > lastID || !yield(operation, nil) {
					return
				}
			}
		}
	}
}

// readOperations returns the operations that follow or precede the ID from, until it has read size bytes.
func (t transaction) readOperations(number walletNumber, from uint64, isAscending bool, size int, decode operationDecoder) (operations []*Operation, err error) {
	rows := t.rows.Descend(buildRowKey(number, tableOperation, 0), buildRowKey(number, tableOperation, from))
	if isAscending {
		rows = t.rows.Ascend(append(buildRowKey(number, tableOperation, from), 0), buildTablePrefix(number, tableOperation+1))
	}
	for key, value := range rows {
		operation, err := decode(t, key, value)
		if operations, size = append(operations, operation), size-len(value); size <= 0 || err != nil {
			return operations, err
		}
	}
	return operations, nil
}
