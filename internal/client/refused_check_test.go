package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestCheckThatDelaysRepairsIsNotRetransmittedToOneSilentServer(t *testing.T) {
	const silentServer = coin.MaxServers - 1
	for name, recoveringCount := range map[string]coin.ServerIndex{"quorum": 0, "no quorum": 12} {
		f, isDone := startFakeFleet(t, 1), false
		f.requestCounts[wire.OpCheck][silentServer] = 0
		f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
			if server < recoveringCount {
				*reply = wire.Reply{Op: reply.Op, Status: wire.StatusRecovering}
			}
			return server != silentServer
		}
		versions := []coin.Version{{Generation: 1}}
		k := check.New(&f.client.rpc, versions, func() bool { return false }, func([]check.CoinStatus) { isDone = true })
		k.DelaysRepairs = true
		k.Advance()
		f.runFor(time.Second)
		if sendCount := f.requestCounts[wire.OpCheck][silentServer]; !isDone || sendCount != 1 {
			t.Errorf("%s: isDone = %t after %d transmissions, expected true after 1", name, isDone, sendCount)
		}
	}
}

// The relay delivers no ticket, as if every issuer had refused the coin.
func TestCheckOfARefusedCoinIsNotRetransmittedToOneSilentServer(t *testing.T) {
	const silentServer = coin.MaxServers - 1
	f, collectCount := startFakeFleet(t, 2), 0
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		reply.Notice.IsSubscribed = false
		if request.Op == wire.OpCollect {
			reply.Collect = &wire.CollectReply{State: wire.CollectTicketed, Repair: 1}
			collectCount++
		}
		return request.Op != wire.OpCheck || server != silentServer
	}
	f.restartWithUnconfirmedCoin()
	for deadline := f.now + time.Minute; f.requestCounts[wire.OpCheck][0] == 0 && f.now < deadline; {
		f.runFor(fakeRoundTrip)
	}
	f.runFor(time.Second)
	if checks := f.requestCounts[wire.OpCheck]; collectCount == 0 || checks[0] == 0 || checks[silentServer] != checks[0] {
		t.Errorf("%d collections led to the checks %v, expected as many at each server", collectCount, checks)
	}
}
