package transfer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// MaxCoins is the most coins that one transfer drives.
const MaxCoins = 256

// ErrInvalidOffer means that an Offer is malformed, or conflicts with a pending one.
var ErrInvalidOffer = errors.New("invalid payment")

// Offer is the right to become the next owner of Version: its spend tokens,
// indexed by server, or the mint's signature for generation 0.
type Offer struct {
	coin.Version
	Tokens        []coin.SpendToken
	MintSignature *[64]byte
	// Value is what the coin is worth. A transfer takes the value from the fleet's ranges instead.
	Value coin.Value
	// IsReserved keeps the received coin from sends and rotates until EndReservations.
	IsReserved bool
}

// Outcome is the result of a transfer for one coin.
type Outcome uint8

// The outcomes.
const (
	// OutcomePending means that the intent is stored but undecided. A started
	// Client keeps trying; Resume or the same call again does too.
	OutcomePending Outcome = iota
	// OutcomeSaved means that the coin is now owned. It is reported once per version
	// among all copies of a wallet, except those that share its stored intent or its memo.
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

// Result is the Outcome of spending Version to this wallet.
type Result struct {
	coin.Version
	Outcome Outcome
}

// Send marks coins as sent and, once that is synced, passes their offers to done.
func (m *Manager) Send(ids []coin.ID, count int, reference uint64, done func([]Offer, error)) {
	var offers []Offer
	o := m.engine.StartOperation(0, func(err error) {
		m.engine.QueueCallback(func() {
			if err != nil {
				done(nil, err)
				return
			}
			m.engine.ForEach(len(offers), func(index int) {
				offers[index].Tokens = m.engine.Config.Seed.DeriveTokens(offers[index].Version, int(m.engine.Size))
			})
			done(offers, nil)
		})
	})
	if o.IsEnded {
		return
	}
	ids, err := m.engine.Ledger.SelectOwnedCoins(ids, count)
	if err != nil {
		o.End(err)
		return
	}
	versions := m.engine.Ledger.ListVersions(ids)
	entries := make([]ledger.Entry, len(versions))
	offers = make([]Offer, len(versions))
	for index, version := range versions {
		offers[index] = Offer{Version: version, Value: m.engine.GetValue(version.Coin)}
		entries[index] = ledger.Entry{Kind: ledger.EntrySent, Version: version, Reference: reference}
	}
	m.engine.Commit(entries, func() { o.End(nil) })
	m.repairs.ScheduleClaimCheck()
}

// Receive stores the intent to take each offer, then transfers the coins.
// Their memos derive from the idempotency key, unless that is empty.
func (m *Manager) Receive(offers []Offer, reference uint64, key string, timeout time.Duration,
	done func([]Result, error),
) engine.Cancel {
	o := m.startTransferOperation(timeout, done)
	o.Key = key
	return m.receiveOffers(o, offers, reference)
}

func (m *Manager) receiveOffers(o *outcomeOperation, offers []Offer, reference uint64) engine.Cancel {
	entries := make([]ledger.Entry, len(offers))
	for index, offer := range offers {
		if err := m.CheckOffer(&offer); err != nil {
			o.End(fmt.Errorf("receive coin %d: %w", offer.Coin, err))
			break
		}
		entries[index] = ledger.Entry{
			Kind: ledger.EntryIntent, Version: offer.Version, Reference: reference,
			Tokens: offer.Tokens, MintSignature: offer.MintSignature, IsReserved: offer.IsReserved,
		}
	}
	m.driveIntents(o, entries)
	return o.Cancel
}

// CheckOffer returns an error that wraps ErrInvalidOffer if Receive would refuse offer.
func (m *Manager) CheckOffer(offer *Offer) error {
	pending := m.engine.Ledger.FindIntent(offer.Version)
	switch {
	case offer.Generation == math.MaxUint32:
		return fmt.Errorf("%w: generation %d is the last", ErrInvalidOffer, offer.Generation)
	case (offer.Generation == 0) != (offer.MintSignature != nil):
		return fmt.Errorf("%w: a mint signature belongs to generation 0, and only to it", ErrInvalidOffer)
	case offer.Generation > 0 && len(offer.Tokens) != int(m.engine.Size):
		return fmt.Errorf("%w: %d spend tokens, expected %d", ErrInvalidOffer, len(offer.Tokens), m.engine.Size)
	case offer.Generation > 0 && pending != nil && !slices.Equal(m.getTokens(pending), offer.Tokens):
		return fmt.Errorf("%w: a payment with other spend tokens is pending; retry once it has an outcome", ErrInvalidOffer)
	default:
		return nil
	}
}

// getTokens returns the spend tokens of an intent, which are derived for a self-transfer.
func (m *Manager) getTokens(entry *ledger.Entry) []coin.SpendToken {
	if len(entry.Tokens) > 0 || entry.Version.Generation == 0 {
		return entry.Tokens
	}
	return m.engine.Config.Seed.DeriveTokens(entry.Version, int(m.engine.Size))
}

// Rotate transfers held coins to this wallet. key is as for Receive.
func (m *Manager) Rotate(ids []coin.ID, reference uint64, key string, timeout time.Duration,
	done func([]Result, error),
) engine.Cancel {
	o := m.startTransferOperation(timeout, done)
	o.Key = key
	entries := make([]ledger.Entry, len(ids))
	for index, id := range ids {
		held, ok := m.engine.Ledger.GetHolding(id)
		if !ok {
			o.End(fmt.Errorf("rotate coin %d: %w", id, ledger.ErrNotOwned))
			break
		}
		entries[index] = ledger.Entry{Kind: ledger.EntryIntent, Version: held.Version, Reference: reference}
	}
	m.driveIntents(o, entries)
	return o.Cancel
}

// Resume drives every stored intent. done receives one result for each, ascending.
func (m *Manager) Resume(timeout time.Duration, done func([]Result, error)) engine.Cancel {
	return m.Await(m.engine.Ledger.ListIntentVersions(), timeout, done)
}

// Await drives the stored intents that spend versions. done receives one result for each, in the order of versions.
func (m *Manager) Await(versions []coin.Version, timeout time.Duration, done func([]Result, error)) engine.Cancel {
	o := m.startTransferOperation(timeout, done)
	var entries []ledger.Entry
	for _, version := range versions {
		if pending := m.engine.Ledger.FindIntent(version); pending != nil {
			entries = append(entries, *pending)
		}
	}
	m.driveIntents(o, entries)
	return o.Cancel
}
