package operation

import (
	"iter"
	"slices"
	"sync"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// Storage keeps the entries and records of one wallet. Its reads return copies of synced records, oldest first.
type Storage interface {
	// Commit passes changes, after all earlier ones, to the wallet's Tracker, and writes their Batch atomically.
	// It must not block. It calls done, unless that is nil, once they are synced or have failed. Only
	// without changes may it do so before it returns.
	Commit(changes []Change, done func(error))
	// Err returns why no commit can succeed any more, or nil.
	Err() error
	// FindOperation returns the operation id, or nil.
	FindOperation(id uint64) (*Record, error)
	// ListOperationsByKey returns the operations with the caller's key. If the Storage knows
	// that it has lost the send or mint with that key, the error wraps ErrKeyReused.
	ListOperationsByKey(key string) ([]*Record, error)
	// CheckLostRequest returns an error that wraps ErrKeyReused if the Storage knows that it has lost a receive,
	// cancel or rotate with the Key of request, and with another Kind or RequestDigest. isRepeat means that it has lost
	// one with the same.
	CheckLostRequest(request *Record) (isRepeat bool, err error)
	// ListUnkeyedOperations returns the operations of kind and digest for which HasAutomaticKey is true.
	ListUnkeyedOperations(kind Kind, digest []byte) ([]*Record, error)
	// ListOpenOperations returns the operations for which IsOpen is true.
	ListOpenOperations() ([]*Record, error)
	// ListAddressedSends returns the operations with an open coin for which IsAddressed is true.
	ListAddressedSends() ([]*Record, error)
	// ListUnreportedOperations returns the operations for which IsUnreported is true.
	ListUnreportedOperations() ([]*Record, error)
	// ListOperations yields, with isAscending, the operations after the ID cursor.
	ListOperations(cursor uint64, isAscending bool) iter.Seq2[*Record, error]
	// VisitCredits calls visit with each receive, cancel and restore that spends one of versions, and maybe others.
	VisitCredits(versions []coin.Version, visit func(*Record)) error
}

// Machine runs the requests of one wallet. It is safe for concurrent use.
type Machine struct {
	client    *client.Client
	storage   Storage
	keys      keyLocks
	addressed addressedSends
	// selectionMutex makes choosing held coins and starting their operation one step.
	selectionMutex sync.Mutex
	// starting is the operation that the next intents or sent coins belong to. The client's lock guards it.
	starting *Record
	// replacedID is starting for the stored mint whose lost coins the next intents replace, or 0.
	replacedID uint64
	// update is starting for the Change that the next entries belong to, or nil.
	update *Change
}

// Init prepares m. The Driver of c must pass its entries to [Machine.Append].
func (m *Machine) Init(c *client.Client, storage Storage) { m.client, m.storage = c, storage }

// Append implements client.Driver.Append. It stores a new operation atomically with its first entries.
func (m *Machine) Append(entries []client.Entry, done func(error)) {
	change := Change{Entries: entries}
	if m.starting != nil && slices.ContainsFunc(entries, isStartEntry) {
		change.Started, m.starting = m.starting, nil
	}
	if m.update != nil {
		change, m.update = *m.update, nil
		change.Entries = entries
	}
	for index := 0; index < len(entries) && change.Started != nil; index++ {
		if entry := &entries[index]; entry.Kind == client.EntrySent {
			change.Started.AddCoin(Coin{Version: entry.Version, Value: entry.Value})
		}
	}
	if m.replacedID != 0 && slices.ContainsFunc(entries, isStartEntry) {
		change.addReplacements(m.replacedID)
		m.replacedID = 0
	}
	if change.Started != nil && change.Started.IsAddressed() {
		//safeguard:drop cancel-sees-unsynced-addressed-send
		done = m.addressed.trackUntilSynced(change.Started, done)
	}
	m.storage.Commit([]Change{change}, done)
}

func isStartEntry(entry client.Entry) bool {
	return entry.Kind == client.EntryIntent || entry.Kind == client.EntrySent
}

// storeWith calls start under the client's lock, and reports whether its entries have stored record.
func (m *Machine) storeWith(record *Record, start func()) bool {
	m.starting = record
	start()
	isStored := m.starting == nil
	m.starting = nil
	return isStored
}

// updateWith calls appendEntries under the client's lock, and stores change with its entries.
// If there were none, it returns change, which the caller must commit.
func (m *Machine) updateWith(change Change, appendEntries func() error) (unstored []Change, err error) {
	m.update = &change
	err = appendEntries()
	if m.update != nil {
		unstored, m.update = []Change{change}, nil
	}
	return unstored, err
}
