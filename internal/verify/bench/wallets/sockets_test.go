package wallets

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/wire"
)

func TestTicketsOvertakeTheAnswersToPolls(t *testing.T) {
	s, queues := &shard{origin: time.Now(), recorder: &record.Recorder{}}, newSockets(2)
	s.measurement.Store(&measurement{})
	idle, polling, repairing := &wallet{shard: s}, &wallet{shard: s}, &wallet{shard: s}
	polling.ObserveRequest(0, &wire.Request{Op: wire.OpPoll})
	repairing.ObserveRequest(0, &wire.Request{Op: wire.OpCollect})
	for clientID, w := range []*wallet{idle, polling, repairing} {
		queues.queueEnvelope(w, reply{envelope: wire.Envelope{Client: uint32(clientID)}})
	}
	var clientIDs []uint32
	for range 3 {
		next, _ := queues.takeEnvelope(t.Context())
		clientIDs = append(clientIDs, next.envelope.Client)
	}
	if expected := []uint32{2, 1, 0}; !slices.Equal(clientIDs, expected) {
		t.Errorf("the envelopes were handled in the order %v, expected %v", clientIDs, expected)
	}
}

func TestTimerWaitsForABacklogOfReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := newSockets(minReplyBacklog)
		for range minReplyBacklog {
			queues.replies <- queuedEnvelope{}
		}
		var hasRun atomic.Bool
		queues.runTimer(func() { hasRun.Store(true) })
		time.Sleep(time.Second)
		hasRunInBacklog := hasRun.Load()
		queues.takeEnvelope(t.Context())
		if time.Sleep(10 * time.Millisecond); hasRunInBacklog || !hasRun.Load() {
			t.Errorf("hasRun = %t during the backlog and %t after it, expected false and true", hasRunInBacklog, hasRun.Load())
		}
	})
}
