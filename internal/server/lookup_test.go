package server

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

func TestPeerAnswersLookupsOnlyForCoinsThatItCanJudge(t *testing.T) {
	const peer, changedCoin = 5, 2
	f := newRepairFleet(t, 5)
	f.startMember(repairTarget)
	f.awaitServing()
	f.runUntil(func() bool { return len(f.hosts[peer].node.lookups.lists[repairTarget].blocks) > 0 })
	f.castVote(peer, changedCoin)
	lookUpCoins := func() *wire.Reply {
		packet, reply := f.appendRequest(nil, peer, &wire.Request{Op: wire.OpLookup, Target: repairTarget, Coins: []coin.Version{
			{Coin: repairKeyCoin, Generation: 1}, {Coin: 1, Generation: 1}, {Coin: changedCoin, Generation: 1}, {Coin: 3}, {Coin: 4, Generation: 2},
		}})
		f.relayPacket(packet)
		f.awaitReplies()
		return reply
	}

	expected := []replica.Result{replica.ResultPass, replica.ResultNoNumber, replica.ResultOlder, replica.ResultSuperseded, replica.ResultOlder}
	if reply := lookUpCoins(); !slices.Equal(reply.Lookups, expected) || !reply.HasSlot {
		t.Errorf("lookups = %v with slot %t, expected %v with a slot", reply.Lookups, reply.HasSlot, expected)
	}
	f.now += fractureListTTL
	resumedAt := f.now
	f.runUntil(func() bool { return f.now > resumedAt+2*defaultHeartbeatInterval })
	expected = slices.Repeat([]replica.Result{replica.ResultOlder}, len(expected))
	if reply := lookUpCoins(); !slices.Equal(reply.Lookups, expected) || reply.HasSlot {
		t.Errorf("after the list expired, lookups = %v with slot %t, expected %v without a slot", reply.Lookups, reply.HasSlot, expected)
	}
}
