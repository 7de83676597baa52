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
	case rejection.IsInvalid && len(intent.Tokens) > 0 && item.IsEarly(thresholds):
		entries = append(entries, ledger.Entry{Kind: ledger.EntryEarlyOffer})
	case !rejection.IsInvalid && m.mayHaveWonUnseen(item.intent) && !item.HasKnownWinner(thresholds):
		rejection.Fate = ledger.FateUncertain
	}
	return append(entries, rejection)
}

// mayHaveWonUnseen reports whether the request of pending can have won its coin, and a copy or a forgotten
// state of the wallet have spent that, before this run saw the record.
func (m *Manager) mayHaveWonUnseen(pending *intent) bool {
	l, entry := &m.engine.Ledger, pending.entry
	switch {
	case entry.Version.Generation == 0:
		return false
	case entry.Mark != ledger.MarkNone:
		return true
	case len(entry.Tokens) == 0:
		return l.IsSearching()
	//safeguard:false forgotten-key-may-have-won
	case entry.IsMemoDerived && l.HasForgotten() && pending.restoreID != l.GetGap().RestoreID:
		return true
	}
	//safeguard:false resumed-transfer-may-have-won !pending.isNew
	//safeguard:false old-transfer-may-have-won minCopyDelay
	isOld := !pending.isNew || m.engine.Now()-pending.storedAt >= minCopyDelay
	return isOld && (l.HasForgotten() || !m.hasReceived(entry.Version.Next()))
}

// hasReceived reports whether the wallet, which has forgotten nothing, holds a coin that it has received in a payment
// of spent. A copy that had merely found spent would have rotated it first, so another wallet owned it.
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
