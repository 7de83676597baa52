package operation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// State says what the driver of a Call does before its next Step.
type State uint8

// The states. In each that awaits something, the Call calls its wake function once that has happened.
const (
	// stateRunning continues with the next step at once.
	stateRunning State = iota
	// StateAwaitsKey means that another call holds the key. The driver may Abort instead of waiting.
	StateAwaitsKey
	// StateNeedsApproval means that the request is new. The driver may Abort, and must Supply the coins of a mint.
	StateNeedsApproval
	// StateNeedsIDs means that other mints have won IDs of this one. The driver may Supply
	// replacements, or Abort. If it does neither, those coins stay pending.
	StateNeedsIDs
	// StateAwaitsStorage means that a sync is running. It cannot be abandoned.
	StateAwaitsStorage
	// StateAwaitsServers means that the operation's transfers are running. The driver may Interrupt the wait.
	StateAwaitsServers
	// StateAwaitsRepeat is StateAwaitsServers for ballots on which the result does not depend.
	StateAwaitsRepeat
	// StateFinished means that the Call has its result, and holds no key.
	StateFinished
)

// step is one transition of a Call. Unless it returns StateFinished, it has set Call.next.
type step func(*Call) State

// Result is the answer to a request.
type Result struct {
	// ID is the stored operation, or 0.
	ID uint64
	// IsRepeat means that an earlier call, perhaps in a copy of the wallet, started the operation.
	IsRepeat bool
	// Coins holds each coin with its status. A new send has Offers instead.
	Coins  []Coin
	Offers []client.Offer
	// IsCancelling means that a coin of a repeated send has a cancel that its status does not show.
	IsCancelling bool
	// Unreported holds the operations whose final outcome a deferred call has returned.
	Unreported []uint64
	// RepaymentState is valid if IsAllOrNothing. RepaymentSend is the change or refund of that receive, or nil.
	IsAllOrNothing bool
	RepaymentState RepaymentState
	RepaymentSend  *Record
	// CancelledAmount is set if RepaymentSend has uncertain coins: the value that the history's cancels have taken back.
	CancelledAmount int64
	// Settled holds the all-or-nothing receives that a resume has finished, and has left to their repeats to report.
	Settled []uint64
	// IsUnsettled means that a settlement has left a receive unsettled.
	IsUnsettled bool
}

// HasPendingCoins reports whether any of Coins is open.
func (r *Result) HasPendingCoins() bool {
	return slices.ContainsFunc(r.Coins, func(item Coin) bool { return item.Status == StatusOpen })
}

// Call is one running request. Only one goroutine at a time may call its methods.
type Call struct {
	machine *Machine
	request Request
	// ids is request.IDs, ascending and distinct.
	ids  []coin.ID
	wake func()
	next step
	// timeout is the argument of the running Step.
	timeout time.Duration
	// heldKeys names the locks of the call.
	heldKeys []string

	// record is the operation that the request stores unless it is a repeat. Once isStored, only its ID may be read.
	record   *Record
	isStored bool
	// isLostRepeat means that the Storage has lost an operation of the same request and Key.
	isLostRepeat bool
	// continued holds, oldest first, the stored operations that the call finishes and reports.
	continued []*Record
	// credited holds the offers that were transferred to the wallet before the call.
	credited []client.Offer
	// reported holds the operations whose outcomes result has.
	reported []*Record
	// orphans holds the intents without an operation that a resume drives.
	orphans []coin.Version
	// departed holds the open coins of a cancelled send, or of a repayment, that the ledger lacked at the latest read.
	departed []coin.Version
	// awaitedCancels holds the coins of the change or refund whose pending cancel the call has driven.
	awaitedCancels []coin.Version
	// isSyncedForPlan means that the history has caught up with the ledger once.
	isSyncedForPlan bool

	// The callback of a wait sets these fields, and then calls wake.
	transferResults         []client.TransferResult
	transferErr, storageErr error

	cancelWait   client.Cancel
	interruption error
	drivenCount  int
	result       Result
	err          error
}

// Start returns the Call of request. It does nothing before its first Step. wake must not block.
func (m *Machine) Start(request Request, wake func()) *Call {
	c := &Call{machine: m, request: request, ids: sortIDs(request.IDs), wake: wake, next: (*Call).lookUpKey}
	c.record = request.buildRecord(c.ids)
	return c
}

// Step advances c until it must wait. A wait for the servers that it begins ends after timeout.
func (c *Call) Step(timeout time.Duration) State {
	c.timeout = timeout
	for c.next != nil {
		if c.storageErr != nil {
			return c.finish(c.storageErr)
		}
		if state := c.next(c); state != stateRunning {
			return state
		}
	}
	return StateFinished
}

// Supply gives a mint its coins, or those of [Call.ListLostValues], for which the wallet has no intent.
func (c *Call) Supply(offers []client.Offer) { c.request.Offers = offers }

// Abort finishes c with err. It is valid in StateAwaitsKey, StateNeedsApproval and StateNeedsIDs.
func (c *Call) Abort(err error) { c.finish(err) }

// Interrupt ends a wait for the servers early. The driver still awaits the call of wake. With a
// cause, the Call fails with it and reports nothing; otherwise the undecided coins are pending.
func (c *Call) Interrupt(cause error) {
	c.interruption = cause
	c.cancelWait()
}

// GetResult returns the answer of a Call in StateFinished.
func (c *Call) GetResult() (Result, error) { return c.result, c.err }

// CountDrivenCoins returns the number of coins whose ballots c has awaited.
func (c *Call) CountDrivenCoins() int { return c.drivenCount }

func (c *Call) finish(err error) State {
	for _, name := range c.heldKeys {
		c.machine.keys.release(name)
	}
	c.heldKeys, c.next, c.err = nil, nil, c.convertRefusal(err)
	if err != nil {
		c.result = Result{}
	}
	return StateFinished
}

func (c *Call) succeed() State { return c.finish(nil) }

func (c *Call) continueWith(next step) State {
	c.next = next
	return stateRunning
}

// acquireKey reports whether c holds the lock name. If not, and wake is not nil, its release calls wake.
func (c *Call) acquireKey(name string, wake func()) bool {
	if slices.Contains(c.heldKeys, name) {
		return true
	}
	if !c.machine.keys.tryAcquire(name, wake) {
		return false
	}
	c.heldKeys = append(c.heldKeys, name)
	return true
}

// releaseKey releases the lock name if c holds it.
func (c *Call) releaseKey(name string) {
	if index := slices.Index(c.heldKeys, name); index >= 0 {
		c.heldKeys = slices.Delete(c.heldKeys, index, index+1)
		c.machine.keys.release(name)
	}
}

// commit continues with next once changes, which may be none, and all earlier ones are synced.
func (c *Call) commit(changes []Change, next step) State {
	c.next = next
	c.machine.storage.Commit(changes, func(err error) {
		c.storageErr = err
		c.wake()
	})
	return StateAwaitsStorage
}

func (c *Call) handleOutcomes(results []client.TransferResult, err error) {
	c.transferResults, c.transferErr = results, err
	c.wake()
}

// endWait notes the outcomes of a wait for the servers, and returns why c must fail, or nil. With hasOperation,
// the closure of the account is no reason: the stored operation is then the answer.
func (c *Call) endWait(hasOperation bool) (pendingCount int, err error) {
	c.drivenCount += len(c.transferResults)
	for _, result := range c.transferResults {
		if result.Outcome == client.OutcomePending {
			pendingCount++
		}
	}
	if hasOperation && !errors.Is(c.transferErr, client.ErrClosed) {
		return pendingCount, c.interruption
	}
	return pendingCount, cmp.Or(c.transferErr, c.interruption)
}

// failAfterSync fails with err once an operation that c has stored is in the history, where a repeat finds it.
func (c *Call) failAfterSync(err error) State {
	if !c.isStored {
		return c.finish(err)
	}
	return c.commit(nil, func(c *Call) State { return c.finish(err) })
}
