package server

import (
	"cmp"
	"log/slog"
	"strings"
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

// 16 peers answer the second pass before the fleet has new IDs, and two afterwards. Those two then seem to hold foreign disks.
func TestLateSetRepliesCauseNoRequestForOperators(t *testing.T) {
	t.Parallel()
	const lastEarlyPeer, lastLatePeer coin.ServerIndex = 16, 18
	f, log := newTestFleet(t, coin.MaxServers), new(strings.Builder)
	var firstPassID uint64
	var latePeers quorum.Set
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		reply := parseAs[*wire.SetReply](data)
		if reply == nil || to != 0 {
			return false
		}
		if firstPassID = cmp.Or(firstPassID, reply.ID); reply.Serving && from > lastEarlyPeer && from <= lastLatePeer {
			latePeers = latePeers.With(from)
			return false
		}
		return reply.Serving || from > lastEarlyPeer && reply.ID != firstPassID
	}
	target := f.startProcess(Config{Store: f.openEmptyStore(0), Logger: slog.New(slog.NewTextHandler(log, nil))})
	for server := range f.size.All().Without(0).Members() {
		f.startNode(server, f.openEmptyStore(server))
	}
	if f.runFor(2 * time.Second); latePeers.Len() != 2 || target.GetStatus().Phase != PhaseIncarnation {
		t.Fatalf("the target is in phase %v after the late replies of peers %b, expected it to wait after two", target.GetStatus().Phase, latePeers)
	}
	f.isDropped = nil
	if f.runUntilServing(5 * time.Second); strings.Contains(log.String(), "waiting for operators") {
		t.Errorf("the target recovered by itself, but logged:\n%s", log)
	}
}

// Without a serving peer, the set read takes two passes.
func TestFleetStartsWithARoundTripAboveThePassTimeout(t *testing.T) {
	t.Parallel()
	const delay = 2 * time.Second
	type delayedMessage struct {
		from, to coin.ServerIndex
		data     []byte
		dueAt    time.Duration
	}
	var delayed []delayedMessage
	f := newTestFleet(t, 5)
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		delayed = append(delayed, delayedMessage{from, to, data, f.now + delay})
		return true
	}
	for server := range f.size.All().Members() {
		f.startNode(server, f.openEmptyStore(server))
	}
	for ; f.drivers[0].node.GetStatus().Phase != PhaseServing; f.runSteps(1) {
		if f.now > 2*time.Minute {
			t.Fatalf("server 0 is in phase %v after %v, expected it to serve", f.drivers[0].node.GetStatus().Phase, f.now)
		}
		for ; len(delayed) > 0 && delayed[0].dueAt <= f.now; delayed = delayed[1:] {
			queue := &f.drivers[delayed[0].to].queues[delayed[0].from]
			*queue = append(*queue, delayed[0].data)
		}
	}
}
