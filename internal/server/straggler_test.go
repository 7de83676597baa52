package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/recovery"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// measureCatchUp returns how long the target takes to recover 900 ranges, about 60 million
// IDs, while the comparison replies of one peer are delayed by delay.
func measureCatchUp(t *testing.T, delay time.Duration) time.Duration {
	t.Helper()
	const slowPeer = 2
	openStore := func(server coin.ServerIndex) *store.Store {
		coins := newTestFleet(t, 0).openEmptyStore(server)
		for index := range coin.ID(900) {
			id := index * wire.MaxComparedBlocks * wire.BlockSize
			coins.Put(id, computeIdleState(id, 1))
		}
		return coins
	}
	f := newCatchUpFleet(t, 9, openStore)
	delayed := map[time.Duration][][]byte{}
	f.isDropped = func(from, _ coin.ServerIndex, data []byte) bool {
		isDelayed := from == slowPeer && parseAs[*wire.CompareReply](data) != nil
		if isDelayed {
			delayed[f.now+delay] = append(delayed[f.now+delay], data)
		}
		return isDelayed
	}
	startedAt, target := f.now, f.startNode(0, openStore(0))
	for ; target.GetStatus().Phase != PhaseServing && f.now-startedAt < time.Minute; f.runSteps(1) {
		target.HandlePeerMessages(slowPeer, delayed[f.now])
	}
	if len(delayed) == 0 {
		t.Fatal("no reply was delayed")
	}
	return f.now - startedAt
}

func TestOneSlowPeerDelaysCatchUpByAFewOfItsReplies(t *testing.T) {
	for delay, limit := range map[time.Duration]time.Duration{700 * time.Millisecond: 5 * time.Second, time.Hour: 2 * recovery.StragglerTimeout} {
		if duration := measureCatchUp(t, delay); duration > limit {
			t.Errorf("catch-up took %v with one peer's replies delayed by %v, expected at most %v", duration, delay, limit)
		}
	}
}

// A quorum's replies wait in the socket buffers during the pause, and that of one peer is lost.
func TestPauseDoesNotExtendTheWaitForALostReply(t *testing.T) {
	const lostPeer, pause, limit = 2, time.Minute, 10 * time.Second
	f := newSharedStoreFleet(t, 9, 1, computeCurrentState)
	var resumedAt time.Duration
	var held messageQueues
	f.isDropped = func(from, _ coin.ServerIndex, data []byte) bool {
		isHeld := resumedAt == 0 && parseAs[*wire.CompareReply](data) != nil
		if isHeld {
			held[from] = append(held[from], data)
		}
		return isHeld
	}
	target := f.startNode(0, f.openEmptyStore(0))
	for startedAt := f.now; len(held[lostPeer]) == 0; f.runSteps(1) {
		if f.now-startedAt > limit {
			t.Fatal("no reply was held")
		}
	}
	f.now += pause
	resumedAt, held[lostPeer] = f.now, nil
	for peer, messages := range held[:f.size] {
		target.HandlePeerMessages(coin.ServerIndex(peer), messages)
	}
	for target.GetStatus().Phase != PhaseServing && f.now-resumedAt < 2*pause {
		f.runSteps(1)
	}
	if duration := f.now - resumedAt; duration > limit {
		t.Errorf("catch-up ended %v after a pause of %v, expected at most %v", duration, pause, limit)
	}
}

// measureCatchUpBesideSlowDisks returns how long the target recovers while slowCount of its 24 peers announce
// slow syncs. Their reports and heartbeats arrive after syncTime.
func measureCatchUpBesideSlowDisks(t *testing.T, slowCount coin.ServerIndex, syncTime time.Duration) time.Duration {
	t.Helper()
	f := newSharedStoreFleet(t, coin.MaxServers, 1, computeCurrentState)
	startedAt, target := f.now, f.startNode(0, f.openEmptyStore(0))
	delayed := map[time.Duration][]func(){}
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		if to != 0 || from > slowCount {
			return false
		}
		dueAt := f.now + syncTime
		if ping := parseAs[*wire.Ping](data); ping != nil {
			ping.Overload.SyncDelay = wire.ConvertSyncDelay(syncTime)
			data, dueAt = wire.EncodePeerMessage(ping), f.now
		}
		delayed[dueAt] = append(delayed[dueAt], func() { target.HandlePeerMessages(from, [][]byte{data}) })
		return true
	}
	for target.GetStatus().Phase != PhaseServing && f.now-startedAt < time.Minute {
		f.runSteps(1)
		for _, deliver := range delayed[f.now] {
			deliver()
		}
	}
	return f.now - startedAt
}

func TestCatchUpSkipsSlowDisksOnlyBeside16OtherPeers(t *testing.T) {
	const syncTime = 700 * time.Millisecond
	if duration := measureCatchUpBesideSlowDisks(t, 8, syncTime); duration >= syncTime {
		t.Errorf("catch-up took %v beside 8 slow disks, expected less than their sync of %v", duration, syncTime)
	}
	if duration := measureCatchUpBesideSlowDisks(t, 9, syncTime); duration < 2*syncTime {
		t.Errorf("catch-up took %v beside 9 slow disks, expected at least two syncs of %v", duration, syncTime)
	}
}
