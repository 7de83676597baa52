// Package transfer is a wallet's part in a payment. It hands out spend tokens, stores the intent
// to receive a coin, and sends ballots until the servers' reports prove an outcome.
package transfer

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
)

// Manager drives a wallet's stored intents to their outcomes. Its methods run under the Engine's lock.
type Manager struct {
	engine  *engine.Engine
	rpc     *rpc.Caller
	repairs *repair.Manager
	// intents holds those of the ledger's intents that a transfer drives.
	intents map[*ledger.Entry]*intent
	queue   queue
	// idleWaiters wait for deliveringCount, the number of running transfers, to reach 0.
	idleWaiters     []*engine.Operation
	deliveringCount int32
	// backlogCost, windowCoinCounts and pendingCoinCount are the wallet's parts of the Limiter's backlog, coin windows and pending coins.
	backlogCost      int16
	windowCoinCounts [capacity.WindowKindCount]int16
	pendingCoinCount int32
}

// intent is a stored transfer to this wallet, with those that drive and await it.
type intent struct {
	entry *ledger.Entry
	// transfer is nil until planTransfers.
	transfer *transfer
	waiters  []waiter
	// cost is that of the call that stored the intent, if this is its last coin. It outlasts the call's timeout.
	cost int
	// isCounted means that the intent is among the Limiter's pending coins.
	isCounted bool
	// isUndecided means that cost is part of the Limiter's undecided cost. The intent is then in Manager.intents.
	isUndecided bool
	// isNew means that this run stored the intent.
	isNew bool
	// storedAt is when this run stored the intent.
	storedAt time.Duration
	// restoreID is that of the request with which this run stored the intent.
	restoreID ledger.RestoreID
}

// Init prepares m.
func (m *Manager) Init(caller *rpc.Caller, repairs *repair.Manager) {
	m.engine, m.rpc, m.repairs = caller.Engine, caller, repairs
}

// StartIntents starts a transfer for each stored intent that has none.
func (m *Manager) StartIntents() {
	var undriven []*intent
	for _, stored := range m.engine.Ledger.ListIntents() {
		if m.intents[stored] == nil {
			undriven = append(undriven, m.trackIntent(stored))
		}
	}
	startTransfers(m.planTransfers(undriven))
}

// trackIntent returns the intent of stored. The caller must plan a transfer for a new one.
func (m *Manager) trackIntent(stored *ledger.Entry) *intent {
	pending := m.intents[stored]
	if pending == nil {
		pending = &intent{entry: stored, isCounted: true}
		m.addPendingCoins(1)
		lazymap.Put(&m.intents, stored, pending)
	}
	return pending
}

// outcomeOperation waits for the outcomes of some intents.
type outcomeOperation struct {
	// reservations are stored with the operation's new intents.
	reservations []ledger.Entry
	*engine.Operation
	results      []Result
	pendingCount int
	Requester
}

// Requester describes the request to which new intents belong.
type Requester struct {
	// Key is the caller's idempotency key, or empty. The memos derive from it.
	Key string
	// RestoreID is the one that was current when the caller created Key, or 0.
	RestoreID ledger.RestoreID
	// MayRepay means that the caller can pay change or a refund for the coins that this copy of the wallet saves.
	MayRepay bool
}

type waiter struct {
	operation *outcomeOperation
	index     int
}

func (m *Manager) startTransferOperation(timeout time.Duration, done func([]Result, error)) *outcomeOperation {
	o := &outcomeOperation{}
	o.Operation = m.engine.StartOperation(timeout, func(err error) { m.engine.QueueCallback(func() { done(o.results, err) }) })
	return o
}

// driveIntents makes o wait for the intents of entries. It stores those that are
// new, and starts their transfers only after that is synced.
func (m *Manager) driveIntents(o *outcomeOperation, entries []ledger.Entry) {
	if o.IsEnded {
		return
	}
	var newEntries []ledger.Entry
	o.results = make([]Result, len(entries))
	isListed := make(map[coin.Version]bool, len(entries))
	for index, entry := range entries {
		o.results[index].Version = entry.Version
		if m.engine.Ledger.FindIntent(entry.Version) != nil || isListed[entry.Version] {
			continue
		}
		if m.engine.Ledger.IsCredited(entry.Version.Next()) {
			o.results[index].Outcome = OutcomeAlreadyReceived
			continue
		}
		newEntries, isListed[entry.Version] = append(newEntries, entry), true
	}
	var transfers []*transfer
	start := func() { m.queue.submit(transfers) }
	if len(newEntries) > 0 {
		if err := m.storeIntents(newEntries, o, start); err != nil {
			o.results = nil
			o.End(err)
			return
		}
	}

	var undriven []*intent
	for index, entry := range entries {
		stored := m.engine.Ledger.FindIntent(entry.Version)
		if stored == nil {
			continue
		}
		pending := m.trackIntent(stored)
		pending.waiters = append(slices.DeleteFunc(pending.waiters, waiter.hasEnded), waiter{o, index})
		o.pendingCount++
		if pending.transfer == nil {
			undriven = append(undriven, pending)
		} else {
			pending.transfer.skipBackoff()
		}
	}
	transfers = m.planTransfers(undriven)
	//safeguard:replace wallet-syncs-intent-first if => start(); transfers = nil; if true ||
	if len(newEntries) == 0 {
		start()
	}
	if o.pendingCount == 0 {
		o.End(nil)
	}
}

// storeIntents stores entries, unless the backlog is full, and calls then once they are synced.
func (m *Manager) storeIntents(entries []ledger.Entry, o *outcomeOperation, then func()) error {
	cost, err := m.admit(len(entries))
	if err != nil {
		return err
	}
	last := entries[len(entries)-1].Version
	m.assignMemos(entries, o.Key)
	m.saltMemos(entries, o.MayRepay)
	m.engine.Commit(append(entries, o.reservations...), then)
	m.trackIntent(m.engine.Ledger.FindIntent(last)).cost = cost
	for index := range entries {
		pending := m.trackIntent(m.engine.Ledger.FindIntent(entries[index].Version))
		pending.isNew, pending.storedAt, pending.restoreID = true, m.engine.Now(), o.RestoreID
	}
	return nil
}

func (w waiter) hasEnded() bool { return w.operation.IsEnded }

// planTransfers assigns intents to transfers, each with ascending, distinct coins.
func (m *Manager) planTransfers(intents []*intent) []*transfer {
	slices.SortFunc(intents, func(a, b *intent) int { return ledger.CompareVersions(a.entry.Version, b.entry.Version) })
	var transfers []*transfer
	var current *transfer
	for _, pending := range slices.Compact(intents) {
		if current == nil || len(current.intents) == MaxCoins ||
			current.intents[len(current.intents)-1].entry.Version.Coin == pending.entry.Version.Coin {
			current = &transfer{manager: m}
			transfers = append(transfers, current)
		}
		current.intents, pending.transfer = append(current.intents, pending), current
	}
	return transfers
}

// reportOutcome tells the operations that wait for pending. Only the first hears OutcomeSaved.
func reportOutcome(pending *intent, outcome Outcome) {
	for _, w := range pending.waiters {
		if w.hasEnded() {
			continue
		}
		o := w.operation
		o.results[w.index].Outcome = outcome
		if outcome == OutcomeSaved {
			outcome = OutcomeAlreadyReceived
		}
		if o.pendingCount--; o.pendingCount == 0 {
			o.End(nil)
		}
	}
}

// WaitIdle calls done once no transfer is delivering to servers, or after timeout.
// That restarts while a large transfer awaits distant servers, for at most maxDeliveryTime, unless the link is slow.
func (m *Manager) WaitIdle(timeout time.Duration, done func()) {
	lastRestartAt := m.engine.Now() + maxDeliveryTime
	// An undecided transfer means that its call has used up its own timeout.
	if m.hasTransfer(func(t *transfer) bool { return t.undecidedCount > 0 }) {
		lastRestartAt = 0
	}
	m.waitIdleUntil(timeout, lastRestartAt, done)
}

func (m *Manager) waitIdleUntil(timeout, lastRestartAt time.Duration, done func()) {
	o := m.engine.StartOperation(timeout, func(err error) {
		mayRestart := err == nil && m.deliveringCount > 0 && m.engine.Now() < lastRestartAt
		if mayRestart && m.engine.GetSlowStreams() == 0 && m.hasTransfer((*transfer).awaitsDistantServers) {
			m.waitIdleUntil(timeout, lastRestartAt, done)
		} else {
			m.engine.QueueCallback(done)
		}
	})
	o.ForbidExtension()
	m.idleWaiters = append(m.idleWaiters, o)
	m.notifyIdleWaiters()
}

// hasTransfer reports whether isSelected is true for a running transfer.
func (m *Manager) hasTransfer(isSelected func(*transfer) bool) bool {
	for _, pending := range m.intents {
		if pending.transfer != nil && isSelected(pending.transfer) {
			return true
		}
	}
	return false
}

func (m *Manager) notifyIdleWaiters() {
	if m.deliveringCount == 0 {
		for _, o := range m.idleWaiters {
			o.End(nil)
		}
		m.idleWaiters = nil
	}
}
