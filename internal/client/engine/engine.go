// Package engine is the runtime that the components of one wallet share: the lock, the Driver's timers and
// randomness, the operations that have not reported, and the ledger, whose changes it stores.
package engine

import (
	"cmp"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// MinParallelCount is the fewest coins whose derivations repay starting goroutines.
const MinParallelCount = 64

// Owner is the background work of an Engine's wallet.
type Owner interface {
	// Stop runs when the Engine closes, before its operations end.
	Stop()
	// HandleChange runs after each change of the Ledger.
	HandleChange()
}

// Engine is what the components of one wallet share. Its lock guards it and all of them, and every
// method runs under that lock, except Lock, ForEach and DeriveTree.
type Engine struct {
	// Config and Size never change.
	Config Config
	Size   quorum.Size
	// IsStarted means that the wallet works without a running operation, from Client.Start to Client.Stop.
	IsStarted bool
	// IsRepairing means that a repair.Manager runs, because the wallet is started or a caller awaits a repair.
	IsRepairing bool
	// The durable state of Ledger is changed only by Commit.
	Ledger ledger.Ledger
	// Jitter supplies the random values that need not be secret.
	Jitter rand.PCG

	mutex sync.Mutex
	owner Owner
	// callbacks run after the next Unlock.
	callbacks []func()
	// closeError is nil until Close.
	closeError error
	// nonces is nil while the lock is free.
	nonces     *nonceBuffer
	operations []*Operation
}

// Init prepares e, whose lock the caller holds, with an empty Ledger.
func (e *Engine) Init(config Config, owner Owner) {
	e.Config, e.Size, e.owner, e.Ledger = config, config.Fleet.Size, owner, ledger.New()
	e.Config.Random = cmp.Or(config.Random, cryptorand.Reader)
	e.Jitter.Seed(e.DrawSecret(), e.DrawSecret())
}

// GetCloseError returns the error of Close, or nil before it.
func (e *Engine) GetCloseError() error { return e.closeError }

// Lock acquires the lock.
func (e *Engine) Lock() { e.mutex.Lock() }

// Unlock releases the lock and runs the callbacks that were queued under it.
func (e *Engine) Unlock() {
	callbacks := e.callbacks
	e.callbacks = nil
	if e.nonces != nil {
		nonceBufferPool.Put(e.nonces)
		e.nonces = nil
	}
	e.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// Close stops all work, and ends the running operations with err.
func (e *Engine) Close(err error) {
	if e.closeError != nil {
		return
	}
	e.closeError = err
	e.owner.Stop()
	for len(e.operations) > 0 {
		e.operations[0].End(err)
	}
}

// QueueCallback makes callback run after the next Unlock.
func (e *Engine) QueueCallback(callback func()) { e.callbacks = append(e.callbacks, callback) }

// ForEach calls task for each index below count. The calls may run in parallel.
func (e *Engine) ForEach(count int, task func(index int)) {
	if e.Config.ForEach != nil && count >= MinParallelCount {
		e.Config.ForEach(count, task)
		return
	}
	for index := range count {
		task(index)
	}
}

// Now returns the time of the Driver.
func (e *Engine) Now() time.Duration { return e.Config.Driver.Now() }

// Commit applies entries and stores them. If then is not nil, it runs under the
// lock once they are synced. A storage failure closes the Engine.
// An entry that the wallet cannot explain begins a gap, in the same write.
func (e *Engine) Commit(entries []ledger.Entry, then func()) {
	evidence := ledger.EvidenceNone
	for index := range entries {
		entry := &entries[index]
		if entry.Kind == ledger.EntrySaved || entry.Kind == ledger.EntryAdopted || entry.Kind == ledger.EntrySpent {
			held, _ := e.Ledger.GetHolding(entry.Version.Coin)
			entry.HeldGeneration = held.Generation
		}
		e.assignValue(entry)
		//safeguard:drop unexplained-transfer-begins-gap
		evidence = max(evidence, e.Ledger.FindEvidence(entry))
		if entry.Kind == ledger.EntrySaved || entry.Kind == ledger.EntryAdopted {
			entry.Mark = e.Ledger.FindMark(entry)
		}
		e.Ledger.Apply(entry)
	}
	entries = append(slices.Clip(entries), e.applyEvidence(evidence)...)
	e.owner.HandleChange()
	switch {
	case len(entries) == 0 && then != nil:
		then()
	case len(entries) == 0:
	case then == nil:
		e.Config.Driver.Append(entries, nil)
	default:
		e.Config.Driver.Append(entries, func(err error) {
			e.Lock()
			defer e.Unlock()
			if err != nil {
				e.Close(fmt.Errorf("store wallet entries: %w", err))
			} else if e.closeError == nil {
				then()
			}
		})
	}
}

// GetValue returns what coin id is worth. A stored value stands, also if the fleet file has been replaced by an older.
func (e *Engine) GetValue(id coin.ID) coin.Value {
	value, isFinal := e.Config.Fleet.GetValueTable().FindValue(id)
	if isFinal {
		return value
	}
	held, _ := e.Ledger.GetHolding(id)
	return held.Value
}

// assignValue gives entry, which is not applied yet, the value of its coin if its kind has one.
func (e *Engine) assignValue(entry *ledger.Entry) {
	switch entry.Kind {
	case ledger.EntryIntent, ledger.EntrySaved, ledger.EntryAdopted, ledger.EntrySent, ledger.EntrySpent:
		entry.Value = max(e.GetValue(entry.Version.Coin), e.Ledger.FindIntentValue(entry))
	default:
	}
}

// GetSlowStreams returns the servers whose silence a slow TCP transfer explains.
func (e *Engine) GetSlowStreams() quorum.Set {
	if e.Config.GetSlowStreams == nil {
		return 0
	}
	return e.Config.GetSlowStreams()
}

// DeriveTree sets numbers to the ANs of version, and tree to its Merkle tree.
func (e *Engine) DeriveTree(version coin.Version, numbers *[coin.MaxServers]coin.AuthenticityNumber, tree *coin.Tree) {
	DeriveTree(&e.Config.Seed, e.Size, version, numbers, tree)
}

// DeriveTree is Engine.DeriveTree for seed, in a fleet of size servers.
func DeriveTree(
	seed *coin.Seed, size quorum.Size, version coin.Version,
	numbers *[coin.MaxServers]coin.AuthenticityNumber, tree *coin.Tree,
) {
	var tokens [coin.MaxServers]coin.SpendToken
	for server := range size.All().Members() {
		numbers[server] = seed.DeriveNumber(version, server)
		tokens[server] = numbers[server].DeriveToken()
	}
	tree.Build(version, tokens[:size])
}
