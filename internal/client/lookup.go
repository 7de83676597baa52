package client

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	// A lookup without a slot is repeated after minLookupDelay, which doubles each time.
	// The target is asked only after maxLookupCount lookups, or two in all if the last had no reply.
	minLookupDelay = 500 * time.Millisecond
	maxLookupCount = 5
)

// delivery names the AN of one coin version on one server.
type delivery struct {
	version coin.Version
	server  coin.ServerIndex
}

// noteDelivery remembers that server stored the AN of version at its count of
// incarnations, if a check of server is due. Its peers cannot tell that in a lookup.
func (c *Client) noteDelivery(version coin.Version, server coin.ServerIndex, incarnations uint32) {
	if b := &c.background; b.isStarted && b.unchecked.Has(server) && b.unchecked.Len() <= c.size.RollbackBound() {
		putInMap(&b.deliveries, delivery{version, server}, incarnations)
	}
}

// isDeliveredAt reports whether server has stored the AN of version at incarnations or a later count.
func (b *background) isDeliveredAt(version coin.Version, server coin.ServerIndex, incarnations uint32) bool {
	count, ok := b.deliveries[delivery{version, server}]
	return ok && count >= incarnations
}

// lookUp asks a peer of the recovered target about the coins. If the peer and the
// wallet know them all and the peer grants a slot, the target sees only the fix;
// otherwise the target is asked about the coins that may not pass.
func (j *repairJob) lookUp() {
	s, c := j.sweep, j.sweep.client
	peers := c.background.serving.Without(s.target) &^ c.background.unchecked
	if peers == 0 {
		j.admit(true)
		return
	}
	j.lookupCount++
	var answer *wire.Reply
	e := &exchange{client: c, maxSendCount: 1, onReply: func(_ *call, reply *wire.Reply) { answer = reply }}
	e.onEnd = func() {
		e.close()
		switch {
		case s.isStopped():
			j.finish(nil)
		case answer == nil && j.lookupCount == 1:
			j.lookUp()
		case answer == nil || answer.TargetIncarnations < max(c.background.getKnownIncarnations(s.target), 1):
			j.admit(true)
		default:
			j.applyLookups(answer)
		}
	}
	e.add(c.chooseServers(peers, 1).First(), &wire.Request{Op: wire.OpLookup, Target: s.target, Coins: j.coins})
	e.timeout += relayTimeout
	e.start(path{})
}

func (j *repairJob) applyLookups(reply *wire.Reply) {
	s, c := j.sweep, j.sweep.client
	announced := &c.background.announced[s.target]
	*announced = max(*announced, reply.TargetIncarnations)
	s.minIncarnations = min(s.minIncarnations, reply.TargetIncarnations)
	answered := &wire.Reply{Incarnations: reply.TargetIncarnations, Results: make([]replica.Result, 0, len(j.coins))}
	answeredCoins := make([]coin.Version, 0, len(j.coins))
	var failing []coin.Version
	hasListedCoin, hasUnknownCoin := false, false
	for index, version := range j.coins {
		result, isSuspect := reply.Lookups[index], c.ledger.unconfirmedServers[version.Coin].Has(s.target)
		if result == replica.ResultOlder && !isSuspect && c.background.isDeliveredAt(version, s.target, reply.TargetIncarnations) {
			result = replica.ResultPass
		}
		// A coin that only the target can judge stays as it is, so that it may still be the key coin.
		if result != replica.ResultOlder {
			answeredCoins, answered.Results = append(answeredCoins, version), append(answered.Results, result)
		}
		if result.IsFractured() {
			failing = append(failing, version)
		}
		hasListedCoin = hasListedCoin || result == replica.ResultNoNumber
		// An owned coin that is already suspect is probably fractured, and a fix of one that passes changes nothing.
		hasUnknownCoin = hasUnknownCoin || result == replica.ResultOlder && (!isSuspect || !c.ledger.isOwned(version.Coin))
	}
	s.storeResults(answeredCoins, answered)
	switch j.coins = failing; {
	case len(failing) == 0:
		j.finish(nil)
	case reply.HasSlot && !hasUnknownCoin:
		j.collectTickets(false)
	case hasListedCoin && !hasUnknownCoin && j.lookupCount < maxLookupCount:
		c.startTimer(c.computeBackoff(minLookupDelay, time.Minute, j.lookupCount-1), j.lookUp)
	default:
		j.admit(true)
	}
}
