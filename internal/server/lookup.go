package server

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// fractureListTTL and maxChangedCoins bound the memory of the lists.
	fractureListTTL = 5 * time.Minute
	maxChangedCoins = 1 << 21
	// maxListedCoins is the most coins of a block that are listed. Beyond it nearly every wallet must ask the target anyway.
	maxListedCoins = store.BlockSize / 4
	// slotsPerNotice is how many slots a peer grants for each notice that the target allows it.
	slotsPerNotice = 2
)

// fractureList is what one recovering peer has listed as not passing.
type fractureList struct {
	incarnation uint64
	// startedAt is when this server learned of the incarnation, before any of the listed blocks was compared.
	startedAt time.Duration
	blocks    map[uint32]*offsetSet
	slots     tokenBucket
}

// lookupTable lets this server check wallets' coins in place of a recovered
// peer, which would otherwise have to look up every coin of the fleet.
//
// A record that this server held before the peer compared its block was adopted
// or left fenced there. So a coin passes on the peer if it is not listed and has
// not changed here since the list started.
type lookupTable struct {
	lists [coin.MaxServers]*fractureList
	// changedAt is nil while there is no list.
	changedAt map[coin.ID]time.Duration
}

// putCoin stores the new state of coin id.
func (n *Node) putCoin(t *turn, id coin.ID, state *replica.State) {
	n.store.Put(id, *state)
	if n.lookups.changedAt != nil {
		n.lookups.changedAt[id] = t.now
	}
}

// startFractureLists expects a list from the peer of each incarnation that is not in the previous set.
func (n *Node) startFractureLists(t *turn, previous []replica.Incarnation) {
	for _, incarnation := range n.lineage.Set {
		if len(previous) > 0 && previous[0].Server == incarnation.Server && previous[0].ID == incarnation.ID {
			previous = previous[1:]
			continue
		}
		n.lookups.lists[incarnation.Server] = &fractureList{incarnation: incarnation.ID, startedAt: t.now, blocks: map[uint32]*offsetSet{}}
		if n.lookups.changedAt == nil {
			n.lookups.changedAt = map[coin.ID]time.Duration{}
		}
	}
}

// sendFractureList lists blocks for peers, which knew this incarnation before the blocks were
// compared. One of them, preferably forwarder, sends it to the others, which spares this server's link.
func (n *Node) sendFractureList(t *turn, forwarder coin.ServerIndex, peers quorum.Set, blocks []wire.BlockOffsets) {
	if len(blocks) == 0 || peers == 0 {
		return
	}
	if !peers.Has(forwarder) {
		forwarder = peers.First()
	}
	t.sendTo(forwarder, &wire.FractureList{
		Target: n.config.Self, Incarnation: n.lineage.Current, ForwardTo: peers.Without(forwarder), Blocks: blocks,
	}, sendAfterSync)
}

func (n *Node) handleFractureList(t *turn, message *wire.FractureList) {
	if peers := message.ForwardTo & n.others; peers != 0 {
		t.send(peers, &wire.FractureList{Target: message.Target, Incarnation: message.Incarnation, Blocks: message.Blocks}, sendBulk)
	}
	if list := n.lookups.lists[message.Target]; list != nil && list.incarnation == message.Incarnation {
		bitmaps := make([]offsetSet, len(message.Blocks))
		for index, block := range message.Blocks {
			for _, offset := range block.Offsets {
				bitmaps[index].add(offset)
			}
			list.blocks[block.Block] = &bitmaps[index]
		}
	}
}

func (n *Node) tickLookups(t *turn) {
	isRecent := func(list *fractureList) bool { return list != nil && t.now-list.startedAt < fractureListTTL }
	if n.lookups.changedAt != nil && (len(n.lookups.changedAt) > maxChangedCoins || !slices.ContainsFunc(n.lookups.lists[:], isRecent)) {
		n.lookups = lookupTable{}
	}
}

// serveLookup classifies each coin of c for its target, and grants a slot at the rate that the target asks for.
func (n *Node) serveLookup(t *turn, c *call) {
	target := c.request.Target
	heartbeat, list := &n.peers.heartbeats[target], n.lookups.lists[target]
	c.reply.Lookups = slices.Repeat([]replica.Result{replica.ResultOlder}, len(c.request.Coins))
	if list != nil && heartbeat.Serving && heartbeat.Own.Incarnation == list.incarnation {
		c.reply.TargetIncarnations = heartbeat.Incarnations
		n.store.PrefetchSummaries(c.request.Coins)
		for index, version := range c.request.Coins {
			c.reply.Lookups[index] = n.lookUpCoin(list, version)
		}
		rate := slotsPerNotice * float64(heartbeat.NoticeRate)
		list.slots.refill(t.now, rate, rate/4)
		// An overloaded target misses heartbeats. Its list still holds, and keeps wallets from asking it.
		isAvailable := (n.peers.serving &^ n.linkDelays.congested).Has(target)
		c.reply.HasSlot = slices.Contains(c.reply.Lookups, replica.ResultNoNumber) && isAvailable && list.slots.take()
		if c.reply.HasSlot {
			n.counters.SlotsGranted++
		}
	}
	n.reply(t, c)
}

func (n *Node) lookUpCoin(list *fractureList, version coin.Version) replica.Result {
	generation, _, _ := n.store.GetSummary(version.Coin)
	if generation > version.Generation {
		return replica.ResultSuperseded
	}
	bitmap := list.blocks[uint32(version.Coin/store.BlockSize)]
	if changedAt, isChanged := n.lookups.changedAt[version.Coin]; bitmap == nil || generation < version.Generation || isChanged && changedAt >= list.startedAt {
		return replica.ResultOlder
	}
	if bitmap.has(uint16(version.Coin % store.BlockSize)) {
		return replica.ResultNoNumber
	}
	return replica.ResultPass
}
