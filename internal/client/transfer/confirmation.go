package transfer

import (
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// A coin's repair waits until the servers have probably confirmed its transfer: confirmDelay plus confirmRoundTrips round trips after the save.
	confirmDelay      = 100 * time.Millisecond
	confirmRoundTrips = 2
	// maxConfirmRoundTrip bounds that round trip, which the replies of paused servers inflate.
	maxConfirmRoundTrip = 500 * time.Millisecond
)

// setConfirmation gives entry the servers that have not stored the new AN since their latest handled recovery, and the others' newest stamp.
func (t *transfer) setConfirmation(entry *ledger.Entry, item *transferItem) {
	entry.UnconfirmedServers = t.manager.engine.Size.All()
	for server := range item.Answered.Members() {
		if ack := item.acknowledgements[server]; item.HasDelivered(server) && t.manager.engine.Ledger.IsCurrent(server, ack) {
			entry.UnconfirmedServers = entry.UnconfirmedServers.Without(server)
		}
	}
	//safeguard:replace vote-stamp-stored item.Answered&^entry.UnconfirmedServers => 0
	entry.SetAcknowledgedStamps(item.Answered&^entry.UnconfirmedServers, item.acknowledgements[:])
}

// repairProvisionalCoins repairs the coins that have won their vote, but whose AN fewer than a quorum of
// servers have confirmed. A server that has the record takes the AN only in a fix. A later pass sees the result.
func (t *transfer) repairProvisionalCoins() {
	e := t.manager.engine
	if t.cancelRepair != nil || t.isRepeat {
		return
	}
	var ids []coin.ID
	for index := range t.items {
		item := &t.items[index]
		if item.outcome != OutcomePending || !item.HasWon {
			continue
		}
		created := item.intent.entry.Version.Next()
		if held, ok := e.Ledger.GetHolding(created.Coin); ok && held.Generation < created.Generation && held.State != ledger.StateRotating {
			e.Commit([]ledger.Entry{{Kind: ledger.EntrySpent, Version: held.Version, Fate: t.findHeldFate(item.intent.entry.Version)}}, nil)
		}
		if e.Ledger.PutProvisional(created, item.Record.Tag.GetMemo(), e.Size.All()&^item.FindNumberHolders()) {
			ids = append(ids, created.Coin)
		}
	}
	if len(ids) > 0 {
		t.cancelRepair = t.manager.repairs.Repair(ids, 0, nil, func(repair.Result, error) {
			e.Lock()
			defer e.Unlock()
			t.cancelRepair = nil
		})
	}
}

// releaseSavedCoins stores which servers still lack each coin that was saved in a pass up to lastPass, and leaves those coins to repair.
func (t *transfer) releaseSavedCoins(lastPass int) {
	m := t.manager
	var entries []ledger.Entry
	var savedCoins []coin.ID
	var allUnconfirmed quorum.Set
	for index := range t.items {
		item := &t.items[index]
		if item.outcome != OutcomeSaved || item.isReleased || item.decidingPass > lastPass {
			continue
		}
		if item.isReleased = true; t.isRepeat {
			continue // The coin was never excluded from repair.
		}
		entry := ledger.Entry{Kind: ledger.EntryUnconfirmed, Version: item.intent.entry.Version.Next()}
		t.setConfirmation(&entry, item)
		previous := m.engine.Ledger.GetUnconfirmedServers(entry.Version.Coin)
		if entry.UnconfirmedServers &= previous; entry.UnconfirmedServers != previous {
			entries = append(entries, entry)
		}
		savedCoins, allUnconfirmed = append(savedCoins, entry.Version.Coin), allUnconfirmed|entry.UnconfirmedServers
	}
	if len(savedCoins) == 0 {
		return
	}
	m.engine.Commit(entries, nil)
	m.rpc.Serving &^= allUnconfirmed &^ t.answered
	if delay := t.decidedAt + confirmDelay + confirmRoundTrips*min(m.rpc.GetRoundTrip(), maxConfirmRoundTrip) - m.engine.Now(); allUnconfirmed != 0 && delay > 0 {
		m.engine.StartTimer(delay, func() { m.repairs.IncludeCoins(savedCoins) })
	} else {
		m.repairs.IncludeCoins(savedCoins)
	}
}
