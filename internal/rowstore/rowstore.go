// Package rowstore is the interface between a wallet's stores and the ordered key-value store that holds their rows:
// a tree file, through [Tree], or PostgreSQL, through package pgstore.
package rowstore

import (
	"errors"
	"iter"
)

// ErrUnavailable means that a database server is unreachable, or that this process does not hold its lease.
// A commit that fails with it is stored whole or not at all.
var ErrUnavailable = errors.New("the database is unavailable")

// Store is an ordered key-value store with one writer. It is safe for concurrent use.
type Store interface {
	// View runs read on the last durable commit. It returns the error of a failed read, or else that of read.
	View(read func(Rows) error) error
	// Update is View that durably and atomically commits the changes of write, unless there is an error.
	// After a failed commit, every later Update fails.
	Update(write func(Rows) error) error
	Close() error
}

// Rows is a transaction, for one goroutine. The keys that share a prefix of a fixed size are a partition.
//
// After a read has failed, every read finds nothing, and the enclosing View, Update or RunAtomically returns the
// error: discard what was read. Keys and values are shared, and must not be modified.
type Rows interface {
	// Get returns the value of key, or nil if there is none.
	Get(key []byte) []byte
	// Ascend yields the rows with keys from start up to, but excluding, end. Both must be in one partition.
	Ascend(start, end []byte) iter.Seq2[[]byte, []byte]
	// Descend is Ascend in reverse order.
	Descend(start, end []byte) iter.Seq2[[]byte, []byte]
	// Put sets the value of key. A nil value is stored as an empty one.
	Put(key, value []byte) error
	// Delete removes key, if it exists.
	Delete(key []byte) error
	// Sequence returns a number that is stored outside the rows.
	Sequence() uint64
	SetSequence(value uint64)
	// RunAtomically calls access. If that fails, it undoes the changes of access and returns the error.
	RunAtomically(access func() error) error
	// RunInParallel calls write with each index below count, on up to workerCount goroutines. The calls must change
	// different partitions and read none that another changes. With several workers, none may call SetSequence.
	// After an error, the caller must discard the changes of the transaction.
	RunInParallel(count, workerCount int, write func(rows Rows, index int) error) error
}
