package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/wire"
)

func TestLargeWalletWidensItsWindow(t *testing.T) {
	// Four batches per three round trips would take 3.8 s.
	const coinCount = 48 * wire.MaxRequestCoins
	f := startFakeFleet(t, coinCount)
	f.recoverTarget(coinCount - 1)
	f.client.HandleNotice(f.buildNotice())
	f.requireHealedAfter(2 * time.Second)
}

func TestSlowBatchesShrinkTheWindowToItsBase(t *testing.T) {
	w := batchWindow{hasFinished: true}
	for _, step := range []struct {
		duration      time.Duration
		expectedCount int
	}{{maxBatchDuration / 2, baseActiveBatches + maxExtraBatches}, {maxBatchDuration, baseActiveBatches}} {
		for range 2 * maxExtraBatches {
			w.resize(step.duration)
		}
		for w.activeCount = 0; w.canStart(1 << 20); {
			w.start(1 << 20)
		}
		if w.activeCount != step.expectedCount {
			t.Errorf("%+v: %d batches started", step, w.activeCount)
		}
	}
}

func TestReplyOfRecoveredServerResumesParkedRepair(t *testing.T) {
	f := startFakeFleet(t, 10)
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool { return server != fakeTarget }
	f.receiveCoin(100)
	f.runFor(5 * time.Second)
	if r := f.client.background.repairers[fakeTarget]; r == nil || !r.isParked {
		t.Fatalf("the repairer of a silent server is %+v, expected a parked one", r)
	}
	f.editReply = nil
	f.recoverTarget(5)
	f.receiveCoin(101)
	f.requireHealedAfter(2 * time.Second)
}
