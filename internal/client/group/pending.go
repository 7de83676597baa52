package group

import (
	"slices"

	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// pendingCoin is a coin that waits for a repair.
type pendingCoin struct {
	generation coin.Generation
	memo       coin.Memo
	account    uint32
	// swept holds the targets whose sweeps wait for the coin, and submitted those that its account has as unconfirmed.
	swept, submitted quorum.Set
	// unconfirmed holds the servers that may lack its AN.
	unconfirmed  quorum.Set
	refusalCount uint8
	isSent       bool
	// needsChecksums means that the coin is checked before any repair, although its account may have found a wrong AN.
	needsChecksums bool
	// isExcluded means that the coin is being checked, or backs off.
	isExcluded bool
}

func (c *pendingCoin) getTargets() quorum.Set { return c.swept | c.submitted }

// pendingSet holds one version of each coin.
type pendingSet map[coin.ID]pendingCoin

// listIDs returns, ascending, the coins that are not excluded and have one of targets.
func (p pendingSet) listIDs(targets quorum.Set) (ids []coin.ID) {
	for id, pending := range p {
		if pending.getTargets()&targets != 0 && !pending.isExcluded {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// countTargets adds delta to the counts of the servers in swept and submitted.
func (g *Group) countTargets(swept, submitted quorum.Set, delta int) {
	for target := range swept.Members() {
		g.servers[target].sweptCount += delta
	}
	for target := range submitted.Members() {
		g.servers[target].submittedCount += delta
	}
}

// addCoin merges c into the pending coins, and appends id to the element of added for each new target.
// Of two versions of one coin, the earlier is spent, since a quorum has the record of the later.
func (g *Group) addCoin(added *[coin.MaxServers][]coin.ID, id coin.ID, c pendingCoin) {
	if c.getTargets() == 0 {
		return
	}
	previous, exists := g.pending[id]
	if exists && (previous.generation != c.generation || previous.account != c.account) {
		if previous.generation >= c.generation {
			g.countTargets(c.swept, c.submitted, 1)
			g.returnCoin(id, c, previous.generation > c.generation)
			return
		}
		g.returnCoin(id, previous, true)
		previous = pendingCoin{}
	}
	g.countTargets(c.swept&^previous.swept, c.submitted&^previous.submitted, 1)
	newTargets := c.getTargets() &^ previous.getTargets()
	c.swept, c.submitted = c.swept|previous.swept, c.submitted|previous.submitted
	c.unconfirmed, c.isExcluded = c.unconfirmed|previous.unconfirmed|c.getTargets(), previous.isExcluded
	c.refusalCount, c.isSent = max(c.refusalCount, previous.refusalCount), c.isSent || previous.isSent
	// A sent coin is probably claimed. One that too few servers have confirmed probably passes.
	isDoubtful := c.isSent || (g.engine.Size.All()&^c.unconfirmed).Len() < g.engine.Size.Quorum()
	c.needsChecksums = previous.needsChecksums || isDoubtful && c.submitted != 0
	if isDoubtful && c.refusalCount == 0 && !c.isExcluded {
		c.isExcluded, g.checks.queued = true, append(g.checks.queued, id)
	}
	lazymap.Put((*map[coin.ID]pendingCoin)(&g.pending), id, c)
	if !c.isExcluded {
		for target := range newTargets.Members() {
			added[target] = append(added[target], id)
		}
	}
}

// scheduleAdded follows calls of addCoin.
func (g *Group) scheduleAdded(added *[coin.MaxServers][]coin.ID) {
	for target, ids := range added {
		if len(ids) > 0 && g.isRunning {
			// A recovering target installs coins in the order of their IDs.
			slices.Sort(ids)
			g.scheduler.AddCoins(coin.ServerIndex(target), ids)
		}
	}
	g.advanceQueues()
}

// scheduleCoins starts the repair of ids on those of their targets that are in servers.
func (g *Group) scheduleCoins(ids []coin.ID, servers quorum.Set) {
	var added [coin.MaxServers][]coin.ID
	for _, id := range ids {
		pending := g.pending[id]
		for target := range (pending.getTargets() & servers).Members() {
			added[target] = append(added[target], id)
		}
	}
	g.scheduleAdded(&added)
}

// advanceQueues starts whatever a change of the pending coins allows.
func (g *Group) advanceQueues() {
	for target := range g.GetView().SweptServers.Members() {
		g.advanceSweep(target)
	}
	g.startCheck()
	g.startVisits()
	g.listNextPage()
}

// findCoin returns the pending coin of exactly version.
func (g *Group) findCoin(version coin.Version) (pendingCoin, bool) {
	pending, exists := g.pending[version.Coin]
	return pending, exists && pending.generation == version.Generation
}

func (g *Group) removeCoin(id coin.ID) { lazymap.Delete((*map[coin.ID]pendingCoin)(&g.pending), id) }

// confirmCoin records that version passed on target at stamp, after the latest handled recovery of target.
// It returns the pending coin as it was, or the zero value.
func (g *Group) confirmCoin(version coin.Version, target coin.ServerIndex, stamp replica.Stamp) pendingCoin {
	previous, exists := g.findCoin(version)
	if !exists {
		return pendingCoin{}
	}
	s, pending := &g.servers[target], previous
	if pending.swept.Has(target) {
		s.sweptCount--
		//safeguard:drop host-sweep-records-repair-stamp
		s.sweepEnd = max(s.sweepEnd, stamp+1)
	}
	if pending.submitted.Has(target) {
		g.queueConfirmation(pending.account, version, target, stamp)
	}
	pending.swept, pending.submitted = pending.swept.Without(target), pending.submitted.Without(target)
	pending.unconfirmed = pending.unconfirmed.Without(target)
	if pending.getTargets() == 0 {
		g.removeCoin(version.Coin)
	} else {
		g.pending[version.Coin] = pending
	}
	return previous
}
