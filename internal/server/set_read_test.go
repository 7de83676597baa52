package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestSetReadAsksAgainAPeerThatHasBegunToServe(t *testing.T) {
	t.Parallel()
	const latePeer coin.ServerIndex = 24
	f := newWalletFleet(t, 1, time.Millisecond)
	reachable := f.size.All().Without(repairTarget).Without(latePeer).Select(f.size.Quorum()-1, 0).With(latePeer)
	isLatePeerBlocked, replies := true, map[bool]quorum.Set{}
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		reply := parseAs[*wire.SetReply](data)
		if reply != nil && to == repairTarget && reachable.Has(from) {
			replies[reply.Serving] = replies[reply.Serving].With(from)
		}
		return to == repairTarget && !reachable.Has(from) || to == latePeer && reply != nil && isLatePeerBlocked
	}
	for _, server := range []coin.ServerIndex{latePeer, repairTarget} {
		f.startProcess(Config{Self: server, Store: f.openEmptyStore(server), ChannelKey: f.channelKey})
	}
	if f.runFor(time.Second); replies[false] != quorum.Set(0).With(latePeer) || replies[true] != reachable.Without(latePeer) {
		t.Fatalf("peers %b answered while recovering and %b while serving, expected server %d and the other 12", replies[false], replies[true], latePeer)
	}
	isLatePeerBlocked = false
	f.waitUntil("the server serves", 10*time.Second, f.getMembers(repairTarget).IsServing)
}
