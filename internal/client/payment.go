package client

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// maxTransferCoins is the most coins that one transfer drives.
	maxTransferCoins = 256
)

// Offer is the right to become the next owner of Version: its spend tokens,
// indexed by server, or the mint's signature for generation 0.
type Offer struct {
	coin.Version
	Tokens        []coin.SpendToken
	MintSignature *[64]byte
}

// Outcome is the result of a transfer for one coin.
type Outcome uint8

// The outcomes.
const (
	// OutcomePending means that the intent is stored but undecided. A started
	// Client keeps trying; Resume or the same call again does too.
	OutcomePending Outcome = iota
	// OutcomeSaved means that the coin is now owned. It is reported once per version
	// among all copies of a wallet, except those that share its stored intent.
	OutcomeSaved
	// OutcomeAlreadyReceived means that this wallet, or a copy of it, credited the coin earlier.
	OutcomeAlreadyReceived
	// OutcomeTaken means that a quorum shows another owner.
	OutcomeTaken
	// OutcomeInvalid means that a quorum does not accept the offer for the coin.
	OutcomeInvalid
)

// String returns the snake-case name of o.
func (o Outcome) String() string {
	return [...]string{"pending", "saved", "already_received", "taken", "invalid"}[o]
}

// TransferResult is the Outcome of spending Version to this wallet.
type TransferResult struct {
	coin.Version
	Outcome Outcome
}

// transferOperation waits for the outcomes of some intents.
type transferOperation struct {
	*operation
	results      []TransferResult
	pendingCount int
}

type transferWaiter struct {
	operation *transferOperation
	index     int
}

// Send marks coins as sent and, once that is synced, passes their offers to done
// in ascending order. The coins are ids or, if ids is nil, the count newest owned
// coins. It fails with ErrNotOwned or ErrInsufficientCoins and changes nothing.
func (c *Client) Send(ids []coin.ID, count int, reference uint64, done func([]Offer, error)) {
	c.mutex.Lock()
	defer c.unlock()
	var versions []coin.Version
	o := c.startOperation(0, func(err error) {
		c.queueCallback(func() {
			if err != nil {
				done(nil, err)
				return
			}
			offers := make([]Offer, len(versions))
			c.forEach(len(versions), func(index int) {
				offers[index] = Offer{Version: versions[index], Tokens: c.config.Seed.DeriveTokens(versions[index], int(c.size))}
			})
			done(offers, nil)
		})
	})
	if o.isEnded {
		return
	}
	ids, err := c.selectOwnedCoins(ids, count)
	if err != nil {
		o.end(err)
		return
	}
	versions = c.ledger.listVersions(ids)
	entries := make([]Entry, len(versions))
	for index, version := range versions {
		entries[index] = Entry{Kind: EntrySent, Version: version, Reference: reference}
	}
	c.commit(entries, func() { o.end(nil) })
	c.scheduleClaimCheck(0)
}

func (c *Client) selectOwnedCoins(ids []coin.ID, count int) ([]coin.ID, error) {
	l := &c.ledger
	if ids != nil {
		if index := slices.IndexFunc(ids, func(id coin.ID) bool { return !l.isOwned(id) }); index >= 0 {
			return nil, fmt.Errorf("send coin %d: %w", ids[index], ErrNotOwned)
		}
		return slices.Clone(ids), nil
	}
	if ownedCount := l.getBalance().Owned; count > ownedCount || count < 1 {
		return nil, fmt.Errorf("send %d coins: %w: %d can be sent", count, ErrInsufficientCoins, ownedCount)
	}
	selected := make(map[coin.ID]struct{}, count)
	for len(selected) < count {
		last := len(l.order) - 1
		if l.isOwned(l.order[last]) {
			selected[l.order[last]] = struct{}{}
		}
		l.order = l.order[:last]
	}
	return listKeys(selected), nil
}

// Receive stores the intent to take each offer, then transfers the coins. done
// receives one result per offer, in the same order. ErrInvalidOffer stores nothing.
func (c *Client) Receive(offers []Offer, reference uint64, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	o := c.startTransferOperation(timeout, done)
	entries := make([]Entry, len(offers))
	for index, offer := range offers {
		if err := c.checkOffer(&offer); err != nil {
			o.end(fmt.Errorf("receive coin %d: %w", offer.Coin, err))
			break
		}
		entries[index] = Entry{Kind: EntryIntent, Version: offer.Version, Reference: reference, Tokens: offer.Tokens, MintSignature: offer.MintSignature}
	}
	c.driveIntents(o, entries)
	return o.cancel
}

func (c *Client) checkOffer(offer *Offer) error {
	pending := c.ledger.intents[offer.Version]
	switch {
	case offer.Generation == math.MaxUint32:
		return fmt.Errorf("%w: generation %d is the last", ErrInvalidOffer, offer.Generation)
	case (offer.Generation == 0) != (offer.MintSignature != nil):
		return fmt.Errorf("%w: a mint signature belongs to generation 0, and only to it", ErrInvalidOffer)
	case offer.Generation > 0 && len(offer.Tokens) != int(c.size):
		return fmt.Errorf("%w: %d spend tokens, expected %d", ErrInvalidOffer, len(offer.Tokens), c.size)
	case offer.Generation > 0 && pending != nil && !slices.Equal(c.getTokens(&pending.entry), offer.Tokens):
		return fmt.Errorf("%w: a payment with other spend tokens is pending; retry once it has an outcome", ErrInvalidOffer)
	default:
		return nil
	}
}

// getTokens returns the spend tokens of an intent, which are derived for a self-transfer.
func (c *Client) getTokens(entry *Entry) []coin.SpendToken {
	if len(entry.Tokens) > 0 || entry.Version.Generation == 0 {
		return entry.Tokens
	}
	return c.config.Seed.DeriveTokens(entry.Version, int(c.size))
}

// Rotate transfers owned or sent coins to this wallet, which replaces their ANs,
// voids their unclaimed payments and clears abandoned votes. done receives one
// result per element of ids. ErrNotOwned stores nothing.
func (c *Client) Rotate(ids []coin.ID, reference uint64, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	o := c.startTransferOperation(timeout, done)
	entries := make([]Entry, len(ids))
	for index, id := range ids {
		held, ok := c.ledger.holdings[id]
		if !ok {
			o.end(fmt.Errorf("rotate coin %d: %w", id, ErrNotOwned))
			break
		}
		entries[index] = Entry{Kind: EntryIntent, Version: coin.Version{Coin: id, Generation: held.generation}, Reference: reference}
	}
	c.driveIntents(o, entries)
	return o.cancel
}

// Resume drives every stored intent. done receives one result for each, ascending.
func (c *Client) Resume(timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	o := c.startTransferOperation(timeout, done)
	var entries []Entry
	for _, pending := range c.ledger.listIntents() {
		entries = append(entries, pending.entry)
	}
	c.driveIntents(o, entries)
	return o.cancel
}

func (c *Client) startTransferOperation(timeout time.Duration, done func([]TransferResult, error)) *transferOperation {
	o := &transferOperation{}
	o.operation = c.startOperation(timeout, func(err error) { c.queueCallback(func() { done(o.results, err) }) })
	return o
}

// driveIntents makes o wait for the intents of entries. It stores those that are
// new, and starts their transfers only after that is synced.
func (c *Client) driveIntents(o *transferOperation, entries []Entry) {
	if o.isEnded {
		return
	}
	var newEntries []Entry
	o.results = make([]TransferResult, len(entries))
	isListed := make(map[coin.Version]bool, len(entries))
	for index, entry := range entries {
		o.results[index].Version = entry.Version
		if c.ledger.intents[entry.Version] != nil || isListed[entry.Version] {
			continue
		}
		if c.ledger.isCredited(entry.Version.Next()) {
			o.results[index].Outcome = OutcomeAlreadyReceived
			continue
		}
		newEntries, isListed[entry.Version] = append(newEntries, entry), true
	}
	var transfers []*transfer
	start := func() { c.transfers.submit(transfers) }
	if len(newEntries) > 0 {
		c.assignMemos(newEntries)
		c.commit(newEntries, start)
	}

	var undriven []*intent
	for index, entry := range entries {
		pending := c.ledger.intents[entry.Version]
		if pending == nil {
			continue
		}
		pending.waiters = append(slices.DeleteFunc(pending.waiters, transferWaiter.isEnded), transferWaiter{o, index})
		o.pendingCount++
		if pending.transfer == nil {
			undriven = append(undriven, pending)
		} else {
			pending.transfer.skipBackoff()
		}
	}
	transfers = c.planTransfers(undriven)
	if len(newEntries) == 0 {
		start()
	}
	if o.pendingCount == 0 {
		o.end(nil)
	}
}

// assignMemos gives each intent a memo with the seed's label and a new random nonce.
func (c *Client) assignMemos(intents []Entry) {
	labeler := coin.NewLabeler(c.config.Seed.DeriveFindKey())
	for index := range intents {
		intents[index].Memo = labeler.BuildMemo(intents[index].Version.Coin, c.drawSecret())
	}
}

func (w transferWaiter) isEnded() bool { return w.operation.isEnded }

// planTransfers assigns intents to transfers, each with ascending, distinct coins.
func (c *Client) planTransfers(intents []*intent) []*transfer {
	slices.SortFunc(intents, func(a, b *intent) int { return compareVersions(a.entry.Version, b.entry.Version) })
	var transfers []*transfer
	var current *transfer
	for _, pending := range slices.Compact(intents) {
		if current == nil || len(current.intents) == maxTransferCoins ||
			current.intents[len(current.intents)-1].entry.Version.Coin == pending.entry.Version.Coin {
			current = &transfer{client: c}
			transfers = append(transfers, current)
		}
		current.intents, pending.transfer = append(current.intents, pending), current
	}
	return transfers
}

// reportOutcome tells the operations that wait for pending. Only the first hears OutcomeSaved.
func reportOutcome(pending *intent, outcome Outcome) {
	for _, waiter := range pending.waiters {
		if waiter.isEnded() {
			continue
		}
		o := waiter.operation
		o.results[waiter.index].Outcome = outcome
		if outcome == OutcomeSaved {
			outcome = OutcomeAlreadyReceived
		}
		if o.pendingCount--; o.pendingCount == 0 {
			o.end(nil)
		}
	}
}

// WaitIdle calls done once no transfer is delivering to servers, or after timeout.
func (c *Client) WaitIdle(timeout time.Duration, done func()) {
	c.mutex.Lock()
	defer c.unlock()
	c.idleWaiters = append(c.idleWaiters, c.startOperation(timeout, func(error) { c.queueCallback(done) }))
	c.notifyIdleWaiters()
}

func (c *Client) notifyIdleWaiters() {
	if c.deliveringCount == 0 {
		for _, o := range c.idleWaiters {
			o.end(nil)
		}
		c.idleWaiters = nil
	}
}
