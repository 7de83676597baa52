package transfer

import (
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// minCopyDelay is the least time in which another copy of the wallet is assumed to find a coin and spend it.
const minCopyDelay = 10 * time.Second

// appendRejection appends the entries that end the intent of item, which is taken or invalid.
func (m *Manager) appendRejection(entries []ledger.Entry, item *transferItem) []ledger.Entry {
	intent, thresholds := item.intent.entry, m.engine.Size.Thresholds()
	rejection := ledger.Entry{
		Kind: ledger.EntryRejected, Version: intent.Version, Reference: intent.Reference,
		IsInvalid: item.outcome == OutcomeInvalid, IsLostRace: item.hasLostRace(m.engine.Size),
	}
	switch {
	case len(intent.Tokens) == 0:
	case rejection.IsInvalid && item.IsEarly(thresholds):
		entries = append(entries, ledger.Entry{Kind: ledger.EntryEarlyOffer})
	case !rejection.IsInvalid && m.mayHaveWonUnseen(item.intent) && !item.HasKnownWinner(thresholds) &&
		!m.hasReceived(intent.Version.Next()):
		rejection.Fate = ledger.FateUncertain
	}
	return append(entries, rejection)
}

// hasReceived reports whether the wallet holds a coin that it has received in a payment of spent.
// A copy that had merely found spent would have rotated it first, so another wallet owned it.
func (m *Manager) hasReceived(spent coin.Version) bool {
	held, isHeld := m.engine.Ledger.GetHolding(spent.Coin)
	if !isHeld {
		return false
	}
	tenure := m.engine.Config.Seed.GetTenure(m.engine.Ledger.GetMemo(spent.Coin), held.Version)
	// A salted memo states no tenure. Without a mark, this wallet has saved the coin, and only a receive has a salt.
	if tenure == (coin.Tenure{}) && !held.IsRestored {
		tenure.IsExact = true
	}
	return ledger.DeriveFate(spent.Generation, held.Generation, tenure) == ledger.FateClaimed
}

// mayHaveWonUnseen reports whether a record with the memo of pending can have won and been spent before this run
// saw it: its ballots have been out for long enough, or a forgotten request may have had the same key.
func (m *Manager) mayHaveWonUnseen(pending *intent) bool {
	//safeguard:false resumed-transfer-may-have-won !pending.isNew
	//safeguard:false old-transfer-may-have-won minCopyDelay
	//safeguard:false forgotten-key-may-have-won IsOpen
	return !pending.isNew || m.engine.Now()-pending.storedAt >= minCopyDelay ||
		pending.entry.IsMemoDerived && m.engine.Ledger.GetGap().IsOpen
}
