package server

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// scanRate limits scans, which hold the lock for about half a millisecond each, to a few percent of the time.
const (
	scanRate  = 100
	scanBurst = 8
)

// serveScan lists the minted coins of one ID range with a fingerprint that only
// the owner can reproduce. Transfers that are saved but still votes are confirmed first.
func (n *Node) serveScan(t *turn, c *call) {
	n.scanBudget.refill(t.now, scanRate, scanBurst)
	if !c.hasQueried && !n.scanBudget.take() {
		n.refuse(t, c, wire.StatusBusy)
		return
	}
	c.reply.ScanLimit = uint64(n.store.BlockCount()) * store.BlockSize
	start := uint64(c.request.ScanStart)
	c.reply.ScanEntries = nil
	var unresolved []coin.ID
	for id := start; id < min(start+wire.MaxScanCoins, c.reply.ScanLimit); id++ {
		state := n.store.Get(coin.ID(id))
		if (state.HasVote || state.Fenced) && len(unresolved) < wire.MaxRequestCoins {
			unresolved = append(unresolved, coin.ID(id))
		}
		if state.Record.Generation == 0 {
			continue
		}
		version := coin.Version{Coin: coin.ID(id), Generation: state.Record.Generation}
		hash := [16]byte(state.Record.Tag.GetRoot())
		if state.HasNumber {
			hash = coin.HashLeaf(version, n.config.Self, state.Number.DeriveToken())
		}
		c.reply.ScanEntries = append(c.reply.ScanEntries, wire.ScanEntry{Version: version, Fingerprint: [4]byte(hash[:]), HasNumber: state.HasNumber})
	}
	if !n.queryBeforeReply(t, c, unresolved) {
		n.reply(t, c)
	}
}
