package transfer

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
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

// saltMemos gives the derived memo of each intent a random salt. Of the copies of a wallet that receive a coin under
// one key, only the one whose memo wins then has the coin as newly saved, unless two have drawn the same salt.
func (m *Manager) saltMemos(intents []ledger.Entry) {
	for index := range intents {
		if entry := &intents[index]; entry.IsMemoDerived {
			m.engine.Config.Seed.SetSalt(&entry.Memo, entry.Version.Next(), m.engine.DrawSecret())
		}
	}
}

// markRepeatableIntents marks the intents, with their memos, that may repeat a forgotten transfer under the same key.
// A forgotten payment may contain such a coin, and the unfinished search skips it.
func (m *Manager) markRepeatableIntents(intents []ledger.Entry) {
	for index := range intents {
		//safeguard:false keyed-transfer-in-search-is-marked
		if entry := &intents[index]; entry.IsMemoDerived && entry.Version.Generation > 0 {
			entry.Mark = m.engine.Ledger.GetSearchMark()
		}
	}
}

// noteMissingRecord follows report, of the reply to k, for item. WasSpent covers
// a whole request, so it shows a single coin's state only in a request of one.
func (item *transferItem) noteMissingRecord(k *rpc.Call, reply *wire.Reply, report *quorum.Report) {
	wasUnspent := k.Request.Op == wire.OpVote && len(k.Request.Coins) == 1 && !reply.WasSpent
	if !report.Fenced && (wasUnspent || report.Record.Generation < item.Record.Generation) {
		item.intent.serversWithoutRecord = item.intent.serversWithoutRecord.With(k.Server)
	}
}

// hasNewRecord reports whether a quorum lacked the record of pending after this run had stored the intent.
func (m *Manager) hasNewRecord(pending *intent) bool {
	return pending.isNew && pending.serversWithoutRecord.Len() >= m.engine.Size.Quorum()
}

// findSentFate returns what a copy of the wallet, which has won the transfer of spent with memo, did to
// this wallet's payment of spent: it has received or cancelled it. It returns 0 without that knowledge or payment.
func (m *Manager) findSentFate(spent coin.Version, memo coin.Memo) ledger.Fate {
	held, _ := m.engine.Ledger.GetHolding(spent.Coin)
	tenure := m.engine.Config.Seed.GetTenure(memo, spent.Next())
	fate := ledger.DeriveFate(spent.Generation, spent.Generation+1, tenure)
	if held.Version != spent || !held.IsCancelling || fate == ledger.FateUncertain {
		return 0
	}
	return fate
}
