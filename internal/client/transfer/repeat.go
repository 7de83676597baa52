package transfer

import (
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
)

// RepeatBallots sends the ballots of each offer whose transfer created a coin that the wallet still holds, with that coin's memo.
// They are the ballots that won, so they change nothing on a server that has the record, and bring it back to servers that
// have lost it. No intent is stored and no coin is credited or dropped. done receives one result for each such offer.
func (m *Manager) RepeatBallots(offers []Offer, timeout time.Duration, done func([]Result, error)) engine.Cancel {
	o := m.startTransferOperation(timeout, done)
	if o.IsEnded {
		return o.Cancel
	}
	var intents []*intent
	for _, offer := range offers {
		held, _ := m.engine.Ledger.GetHolding(offer.Coin)
		if held.Version != offer.Next() || !m.engine.Ledger.IsHeld(held.Version) || m.CheckOffer(&offer) != nil {
			continue
		}
		entry := &ledger.Entry{Kind: ledger.EntryIntent, Version: offer.Version, Tokens: offer.Tokens, Memo: m.engine.Ledger.GetMemo(offer.Coin)}
		intents = append(intents, &intent{entry: entry, waiters: []waiter{{o, len(intents)}}})
		o.results = append(o.results, Result{Version: offer.Version})
	}
	if o.pendingCount = len(intents); o.pendingCount == 0 {
		o.End(nil)
		return o.Cancel
	}
	transfers := m.planTransfers(intents)
	for _, t := range transfers {
		t.isRepeat = true
	}
	m.queue.submit(transfers)
	return o.Cancel
}
