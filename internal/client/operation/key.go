package operation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// lookUpKey acquires the request's key, and finds the operations that hold it.
func (c *Call) lookUpKey() State {
	switch {
	case c.request.Key != "":
		return c.lookUpCallerKey()
	case c.request.Kind == KindSend && !c.request.IsDeferred:
		return c.continueWith((*Call).routeRequest)
	}
	//safeguard:false one-call-holds-an-automatic-key
	if !c.acquireKey(getAutomaticKeyName(c.record), c.wake) {
		return StateAwaitsKey
	}
	continued, err := c.listAutomaticHolders()
	if err != nil {
		return c.finish(err)
	}
	if !c.request.isSelection() {
		continued = continued[max(len(continued)-1, 0):]
	}
	if len(continued) > 0 && c.machine.isLeftToOriginal(continued[0]) {
		return c.finish(buildRerunError(continued[0]))
	}
	//safeguard:replace automatic-key-continues-operation = continued => = continued[:0]
	c.continued = continued
	return c.continueWith((*Call).routeRequest)
}

// listAutomaticHolders returns the operations that hold the request's automatic key, whose lock c has.
func (c *Call) listAutomaticHolders() ([]*Record, error) {
	// After a failed sync, an operation may be on disk without being in the history.
	if err := c.machine.storage.Err(); err != nil {
		return nil, err
	}
	return c.machine.storage.ListUnkeyedOperations(c.record.Kind, c.record.RequestDigest)
}

func (c *Call) lookUpCallerKey() State {
	//safeguard:false one-call-holds-a-caller-key
	if !c.acquireKey(getCallerKeyName(c.request.Key), c.wake) {
		return StateAwaitsKey
	}
	repeated, err := c.findRepeatedOperation()
	if err == nil && repeated == nil {
		c.isLostRepeat, err = c.machine.storage.CheckLostRequest(c.record)
	}
	switch {
	case err != nil:
		return c.finish(err)
	case repeated != nil && repeated.IsUnreported():
		// The stored key looked like one of a command, and has turned out to be the caller's.
		return c.giveKey(repeated)
	case repeated != nil:
		//safeguard:drop caller-key-continues-operation
		c.continued = []*Record{repeated}
	case c.isLostRepeat && c.mayVoidLaterPayment():
		return c.finish(errLostRepeat)
	case c.namesCoins():
		return c.continueWith((*Call).takeOverAutomaticKey)
	}
	return c.continueWith((*Call).routeRequest)
}

// findRepeatedOperation returns the operation that the request repeats under its key, or nil if the key is free.
func (c *Call) findRepeatedOperation() (repeated *Record, err error) {
	if err := c.machine.storage.Err(); err != nil {
		return nil, err
	}
	records, err := c.machine.storage.ListOperationsByKey(c.request.Key)
	for _, earlier := range records {
		if earlier.Kind == c.record.Kind && bytes.Equal(earlier.RequestDigest, c.record.RequestDigest) {
			repeated = earlier
		} else if earlier.IsKeyHolder() {
			return nil, fmt.Errorf("%w: it belongs to operation %d, a %s with other parameters, which may have "+
				"paid this order or been paid for it; look that operation up, and use a new key only for another order",
				ErrKeyReused, earlier.ID, earlier.Kind)
		}
	}
	return repeated, err
}

// namesCoins reports whether the request's parameters determine the coins that it transfers.
func (c *Call) namesCoins() bool {
	switch c.request.Kind {
	case KindReceive:
		return true
	case KindRotate:
		return c.ids != nil
	case KindCancel:
		// A coin that is sent now belongs to a later payment than any pending cancel.
		return c.request.PaymentID != 0 || c.ids != nil && !slices.ContainsFunc(c.ids, c.machine.isSent)
	default:
		return false
	}
}

// mayVoidLaterPayment reports whether a second run of the request can take a payment that was made after the first.
func (c *Call) mayVoidLaterPayment() bool {
	return c.request.Kind == KindCancel && !c.namesCoins() || c.request.TakesRestored
}

// convertRefusal replaces an err that says that the request has taken no coin, if its lost operation has taken them.
// The host settles a step with a Peer by the payer's operation.
func (c *Call) convertRefusal(err error) error {
	if c.isLostRepeat && c.request.Peer == nil && (errors.Is(err, ErrNoChange) || errors.Is(err, ErrBalanceLimit)) {
		return errLostRepeat
	}
	return err
}

var errLostRepeat = fmt.Errorf("%w: this request has already run under its idempotency key, and damage or a rollback has "+
	"removed its result; this call changed nothing; settle that order by the history and its other party", ErrOutcomeUnknown)

func (m *Machine) isSent(id coin.ID) bool {
	holding, isHeld := m.client.GetHolding(id)
	return isHeld && holding.State == client.StateSent
}

// takeOverAutomaticKey gives the caller's key to the same request without one, if that is pending, or
// is an unreported receive. Only the caller's key reports it afterwards.
func (c *Call) takeOverAutomaticKey() State {
	if !c.acquireKey(getAutomaticKeyName(c.record), c.wake) {
		return StateAwaitsKey
	}
	holders, err := c.listAutomaticHolders()
	if err != nil {
		return c.finish(err)
	}
	for _, earlier := range slices.Backward(holders) {
		// The caller of a finished, deferred receive may have its outcome.
		if earlier.IsPendingTransfer() || earlier.Kind == KindReceive && earlier.isResultUnread() {
			return c.giveKey(earlier)
		}
	}
	return c.continueWith((*Call).releaseAutomaticKey)
}

func (c *Call) giveKey(earlier *Record) State {
	c.continued = []*Record{earlier}
	changes, err := c.machine.replaceKey(earlier, c.request.getRequester())
	if err != nil {
		return c.finish(err)
	}
	return c.commit(changes, (*Call).releaseAutomaticKey)
}

// replaceKey gives record the Key of requester, which may be empty, and returns the changes that the caller must
// commit for that. A copy of the wallet knows the key of a receive or cancel only by its memos, so the
// intents change with it.
func (m *Machine) replaceKey(record *Record, requester client.Requester) (unstored []Change, err error) {
	change := Change{ID: record.ID, NewKey: &requester.Key}
	if record.Kind != KindReceive && record.Kind != KindCancel || !record.IsPendingTransfer() {
		return []Change{change}, nil
	}
	versions, err := m.listUnsharedVersions(record)
	if err != nil {
		return nil, err
	}
	m.client.RunLocked(func(locked client.Locked) {
		unstored, err = m.updateWith(change, func() error { return locked.ReassignIntents(versions, requester) })
	})
	return unstored, err
}

// listUnsharedVersions returns the open coins of record that no other transfer waits for, and might report.
func (m *Machine) listUnsharedVersions(record *Record) ([]coin.Version, error) {
	open, err := m.storage.ListOpenOperations()
	isShared := map[coin.Version]bool{}
	for _, other := range open {
		if other.ID != record.ID && other.IsPendingTransfer() {
			for _, version := range other.ListOpenVersions() {
				isShared[version] = true
			}
		}
	}
	return slices.DeleteFunc(record.ListOpenVersions(), func(version coin.Version) bool { return isShared[version] }), err
}

// releaseAutomaticKey leaves c with only its caller's key, which it acquired first.
func (c *Call) releaseAutomaticKey() State {
	for _, name := range c.heldKeys[1:] {
		c.machine.keys.release(name)
	}
	c.heldKeys = c.heldKeys[:1]
	return c.continueWith((*Call).routeRequest)
}

// routeRequest separates the repeats from the new requests.
func (c *Call) routeRequest() State {
	switch {
	case len(c.continued) == 0:
		if err := c.checkGap(c.machine.client.AcceptsUnknownKey); err != nil {
			return c.finish(err)
		}
		c.next = (*Call).startOperation
		return StateNeedsApproval
	case c.request.Kind == KindSend:
		return c.continueWith((*Call).repeatSend)
	case c.request.isSelection() && c.request.Key == "":
		// The same request may select other coins than before, which get a new operation.
		return c.commit(nil, (*Call).startOperation)
	default:
		c.credited = selectCreditedOffers(c.request.Offers, c.continued[0].Coins)
		return c.continueWith((*Call).awaitContinued)
	}
}

// checkGap returns an error that wraps ErrOutcomeUnknown if the new request may repeat a forgotten one, and pay again.
func (c *Call) checkGap(acceptsUnknownKey func(client.RestoreID) bool) error {
	//safeguard:replace gap-covers-repayments c.request.mayRepay() => false
	mayPay := c.record.IsSendOrMint() || c.request.mayRepay()
	//safeguard:false gap-refuses-unknown-key
	if c.request.Key != "" && mayPay && !acceptsUnknownKey(c.request.RestoreID) {
		return errKeyInGap
	}
	return nil
}

// StartRelease returns the Call that durably frees the caller's key, so that the next request with it is new.
func (m *Machine) StartRelease(key string, wake func()) *Call {
	return &Call{machine: m, request: Request{Key: key}, wake: wake, next: (*Call).releaseCallerKey}
}

func (c *Call) releaseCallerKey() State {
	if !c.acquireKey(getCallerKeyName(c.request.Key), c.wake) {
		return StateAwaitsKey
	}
	holders, err := c.machine.storage.ListOperationsByKey(c.request.Key)
	if err != nil {
		return c.finish(err)
	}
	var changes []Change
	for _, holder := range holders {
		unstored, err := c.machine.replaceKey(holder, client.Requester{})
		if err != nil {
			return c.finish(err)
		}
		changes = append(changes, unstored...)
	}
	return c.commit(changes, (*Call).succeed)
}
