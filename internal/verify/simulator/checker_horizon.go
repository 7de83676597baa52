package simulator

import (
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// noteHandledIncarnations records the recoveries that entries mark as handled.
func (r *walletRun) noteHandledIncarnations(entries []client.Entry) {
	for _, entry := range entries {
		if entry.Kind == client.EntryChecked || entry.Kind == client.EntryRecovery {
			r.handled[entry.Server] = entry.Incarnations
		}
	}
}

// checkHorizons runs checkHorizon for each running wallet.
func (w *world) checkHorizons() {
	if w.host != nil {
		w.host.checkHorizons()
	}
	for _, a := range w.wallets {
		if a.run != nil {
			a.run.checkHorizon()
		}
	}
}

// checkHorizon requires that the wallet relies on no AN that a serving server
// lacks, once it has handled that server's incarnation. Only the audit would find such a coin.
func (r *walletRun) checkHorizon() {
	for _, id := range r.wallet.world.layout.getCoins() {
		if holding, isHeld := r.client.GetHolding(id); isHeld && r.wallet.getHost() == nil {
			r.wallet.checkHolding(holding, func(server coin.ServerIndex) uint32 { return r.handled[server] })
		}
	}
}

func (a *wallet) checkHolding(holding client.Holding, getHandled func(coin.ServerIndex) uint32) {
	w, owner := a.world, deriveOwnership(a.world.layout.Size, a.index, holding.Version)
	for _, m := range w.machines {
		if !m.isServing() || m.isStale(m.process.view) || m.isFaulty() || holding.UnconfirmedServers.Has(m.index) ||
			getHandled(m.index) < m.process.view.lineage.Number {
			continue
		}
		// The other machine may have confirmed a fix without ever serving. This one recovers once it hears of that ID.
		if m.isResumedWithoutOwnID(m.process.view) {
			continue
		}
		if state := &m.process.view.states[getCoinIndex(holding.Coin)]; !owner.isStoredOrSpent(m.index, state) &&
			!w.checker.wrongNumbers[state.Number] {
			w.fail(ErrSafety, "%v has handled incarnation %d of S%d and relies on it for %v, but its state is %s",
				a.index, getHandled(m.index), m.index, holding.Version, w.checker.describeState(holding.Coin, state))
		}
	}
}

// isStoredOrSpent reports whether state has o's AN for server, in its record or its vote, or a later record.
func (o *ownership) isStoredOrSpent(server coin.ServerIndex, state *replica.State) bool {
	voteNumber, hasVoteNumber := state.GetVoteNumber()
	return state.Record.Generation > o.version.Generation ||
		state.HasNumber && state.Number == o.numbers[server] || hasVoteNumber && voteNumber == o.numbers[server]
}
