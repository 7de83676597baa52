package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// The messages to a recovering server wait for 2 s, once during its set read and once after it has taken an ID.
func TestSlowLinkQueuesNoRepeatedIncarnationSet(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 1, time.Millisecond)
	members := f.startProcess(Config{Self: repairTarget, Store: f.openEmptyStore(repairTarget), ChannelKey: f.channelKey}).writer.members
	for _, phase := range []Phase{PhaseIncarnation, PhaseCatchUp} {
		f.waitUntil("the server reaches "+phase.String(), time.Second, func() bool { return members.GetPhase() == phase })
		var queues messageQueues
		var replyCount, heartbeatCount int
		f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
			if to != repairTarget {
				return false
			}
			if heartbeat := parseAs[*wire.Heartbeat](data); from == 1 && heartbeat != nil && len(heartbeat.Set) > 0 {
				heartbeatCount++
			} else if from == 1 && parseAs[*wire.SetReply](data) != nil {
				replyCount++
			}
			queues[from] = append(queues[from], data)
			return true
		}
		f.runFor(2 * time.Second)
		if replyCount > 2 || heartbeatCount > 2 || replyCount+heartbeatCount == 0 {
			t.Errorf("phase %v: server 1 queued its set in %d replies and %d heartbeats, expected at most 2 of each and not 0", phase, replyCount, heartbeatCount)
		}
		f.isDropped = nil
		for from, messages := range queues {
			f.drivers[repairTarget].node.HandlePeerMessages(coin.ServerIndex(from), messages)
		}
	}
	f.waitUntil("all servers serve", 10*time.Second, f.isServing)
}

func TestLostIncarnationSetsAreSentAgain(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 1, time.Millisecond)
	droppedCount, lossEndsAt := 0, f.now+time.Second
	f.isDropped = func(_, _ coin.ServerIndex, data []byte) bool {
		heartbeat := parseAs[*wire.Heartbeat](data)
		isLost := f.now < lossEndsAt && parseAs[*wire.SetReply](data) != nil || f.now < lossEndsAt+2*time.Second && heartbeat != nil && len(heartbeat.Set) > 0
		if isLost {
			droppedCount++
		}
		return isLost
	}
	members := f.startProcess(Config{Self: repairTarget, Store: f.openEmptyStore(repairTarget), ChannelKey: f.channelKey}).writer.members
	if f.runFor(3 * time.Second); droppedCount == 0 || members.GetPhase() != PhaseCatchUp {
		t.Fatalf("%d messages were lost and the phase is %v, expected a loss and catch_up", droppedCount, members.GetPhase())
	}
	f.waitUntil("all servers serve", 2*time.Second, f.isServing)
}
