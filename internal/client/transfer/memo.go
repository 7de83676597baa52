package transfer

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// assignMemos gives each intent a memo with the seed's label, a nonce and the coin's
// tenure. The nonce derives from the caller's idempotency key, and is random if key is empty.
func (m *Manager) assignMemos(intents []ledger.Entry, key string) {
	seed := &m.engine.Config.Seed
	labeler := coin.NewLabeler(seed.DeriveFindKey())
	//safeguard:replace each-intent-has-nonce-of-own m.engine.DrawSecret() => 1
	getNonce := func(coin.Version) uint64 { return m.engine.DrawSecret() }
	//safeguard:false memo-derives-from-key
	if key != "" {
		getNonce = seed.DeriveMemoKey(key).DeriveNonce
	}
	for index := range intents {
		entry, tenure := &intents[index], coin.Tenure{IsExact: true}
		if len(entry.Tokens) == 0 && entry.Version.Generation > 0 {
			tenure = seed.GetTenure(m.engine.Ledger.GetMemo(entry.Version.Coin), entry.Version).Next()
		}
		entry.Memo = labeler.BuildMemo(entry.Version.Coin, getNonce(entry.Version.Next()))
		entry.IsMemoDerived = key != ""
		seed.SetTenure(&entry.Memo, entry.Version.Next(), tenure)
	}
}

// BuildRecreationEntries returns each intent whose memo is random with a new one, followed by an EntryRecreated.
func (m *Manager) BuildRecreationEntries() []ledger.Entry {
	var entries []ledger.Entry
	//safeguard:replace restored-intent-gets-new-memo ListIntents() => ListIntents()[:0]
	for _, pending := range m.engine.Ledger.ListIntents() {
		//safeguard:true restored-intent-keeps-derived-memo
		if !pending.IsMemoDerived {
			entries = append(entries, ledger.Entry{
				Kind: ledger.EntryIntent, Version: pending.Version,
				Tokens: pending.Tokens, MintSignature: pending.MintSignature, Mark: pending.Mark,
				Value: pending.Value, IsReserved: pending.IsReserved,
			})
		}
	}
	m.assignMemos(entries, "")
	return append(entries, ledger.Entry{Kind: ledger.EntryRecreated})
}

// ReassignIntents makes the pending intents that spend versions belong to the Key of requester, or to none.
// Each gets the memo of that Key, unless a transfer is sending its ballots or it has an EarlierMemo.
// It does not wait for the sync.
func (m *Manager) ReassignIntents(versions []coin.Version, requester Requester) {
	var kept, replaced []ledger.Entry
	for _, version := range versions {
		pending := m.engine.Ledger.FindIntent(version)
		if pending == nil || pending.IsMemoDerived == (requester.Key != "") {
			continue
		}
		entry := *pending
		entry.IsMemoDerived = !pending.IsMemoDerived
		if m.intents[pending] != nil || pending.EarlierMemo != (coin.Memo{}) {
			kept = append(kept, entry)
		} else {
			replaced = append(replaced, entry)
		}
	}
	m.assignMemos(replaced, requester.Key)
	m.saltMemos(replaced, requester.MayRepay)
	var transfers []*transfer
	m.engine.Commit(append(kept, replaced...), func() { m.queue.submit(transfers) })
	// A tracked intent gets no other transfer, which would send the new memo before it is synced.
	undriven := make([]*intent, len(replaced))
	for index := range replaced {
		undriven[index] = m.trackIntent(m.engine.Ledger.FindIntent(replaced[index].Version))
	}
	transfers = m.planTransfers(undriven)
}

// saltMemos gives the derived memo of each intent but a mint's a random salt, if another state of the wallet that has
// used the same key must not pass for this one: it may have paid back, or have sent a coin that no search has found yet.
// Only the state whose memo wins then has the coin as newly saved, unless two have drawn the same salt.
func (m *Manager) saltMemos(intents []ledger.Entry, mayRepay bool) {
	//safeguard:replace repayment-needs-salted-memo !mayRepay => true
	//safeguard:replace keyed-transfer-in-search-is-salted !m.engine.Ledger.IsSearching() => true
	if !mayRepay && !m.engine.Ledger.IsSearching() {
		return
	}
	for index := range intents {
		if entry := &intents[index]; entry.IsMemoDerived && entry.Version.Generation > 0 {
			m.engine.Config.Seed.SetSalt(&entry.Memo, entry.Version.Next(), m.engine.DrawSecret())
		}
	}
}

// findSentFate returns what a copy of the wallet, which has won the transfer of spent with memo, did to
// this wallet's payment of spent: it has received or cancelled it, or memo is salted and does not tell.
// It returns 0 without such a payment.
func (m *Manager) findSentFate(spent coin.Version, memo coin.Memo) ledger.Fate {
	held, _ := m.engine.Ledger.GetHolding(spent.Coin)
	tenure := m.engine.Config.Seed.GetTenure(memo, spent.Next())
	fate := ledger.DeriveFate(spent.Generation, spent.Generation+1, tenure)
	if held.Version != spent || !held.IsCancelling {
		return 0
	}
	return fate
}
