package client

import (
	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/wire"
)

// lookUp asks a peer of the recovered target about the coins. If the peer knows
// them all and grants a slot, the target sees only the fix; otherwise the target
// is asked about the coins that may not pass.
func (j *repairJob) lookUp() {
	s, c := j.sweep, j.sweep.client
	peers := c.background.serving.Without(s.target) &^ c.background.unchecked
	if peers == 0 {
		j.admit(true)
		return
	}
	var answer *wire.Reply
	e := &exchange{client: c, maxSendCount: 1, onReply: func(_ *call, reply *wire.Reply) { answer = reply }}
	e.onEnd = func() {
		e.close()
		if answer == nil || answer.TargetIncarnations < max(c.background.getKnownIncarnations(s.target), 1) {
			j.admit(true)
		} else {
			j.applyLookups(answer)
		}
	}
	e.add(c.chooseServers(peers, 1).First(), &wire.Request{Op: wire.OpLookup, Target: s.target, Coins: j.coins})
	e.timeout += relayTimeout
	e.start(path{})
}

func (j *repairJob) applyLookups(reply *wire.Reply) {
	s := j.sweep
	announced := &s.client.background.announced[s.target]
	*announced = max(*announced, reply.TargetIncarnations)
	s.minIncarnations = min(s.minIncarnations, reply.TargetIncarnations)
	s.storeResults(j.coins, &wire.Reply{Results: reply.Lookups, Incarnations: reply.TargetIncarnations})
	var failing []coin.Version
	needsAdmit := !reply.HasSlot
	for index, version := range j.coins {
		if result := reply.Lookups[index]; result.IsFractured() {
			failing, needsAdmit = append(failing, version), needsAdmit || result == wire.ResultOlder
		}
	}
	switch j.coins = failing; {
	case len(failing) == 0 || s.isStopped():
		j.finish(nil)
	case needsAdmit:
		j.admit(true)
	default:
		j.collectTickets(false)
	}
}
