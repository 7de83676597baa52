package daemon

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

func TestJitterEndsOnceTheCheckpointIsUrgent(t *testing.T) {
	for urgentAfter, expected := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, time.Hour: maxCheckpointJitter} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			waitForJitter(t.Context(), maxCheckpointJitter, func() bool { return time.Since(start) >= urgentAfter })
			if actual := time.Since(start); actual != expected {
				t.Errorf("the checkpoint was urgent after %v and waited for %v, expected %v", urgentAfter, actual, expected)
			}
		})
	}
}

func TestUrgentCheckpointStartsWithoutJitter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.New()
		disk.Capacity = 1 << 20
		coins, err := store.Open(store.Options{FS: disk, DataDirectory: "/data", RuntimeDirectory: "/runtime", BootID: "boot"})
		if err != nil {
			t.Fatal(err)
		}
		defer coins.Close()
		var state replica.State
		for range 200_000 {
			state.Record.Generation++
			coins.Put(coin.ID(0), state)
		}
		if _, err := coins.Flush(); err != nil || !coins.IsCheckpointUrgent() {
			t.Fatalf("Flush returned %v and IsCheckpointUrgent %t, expected nil and true", err, coins.IsCheckpointUrgent())
		}
		p := &process{Options: Options{Logger: slog.New(slog.DiscardHandler)}, metrics: monitor.NewMetrics()}
		requests := make(chan struct{})
		go p.runCheckpoints(t.Context(), coins, requests)
		requests <- struct{}{}
		if synctest.Wait(); coins.NeedsCheckpoint() {
			t.Error("the urgent checkpoint waits for a timer, expected it to be written")
		}
	})
}

func TestStormIsARecoveryOrAHighRepairRate(t *testing.T) {
	var detector stormDetector
	var status server.Status
	for second, step := range []struct {
		phase        server.Phase
		op           wire.Op
		requestCount uint64
		isStorm      bool
	}{
		{server.PhaseCatchUp, wire.OpVote, 0, true},
		{server.PhaseServing, wire.OpFix, stormRequestRate, true},
		{server.PhaseServing, wire.OpVote, 10 * stormRequestRate, false},
		{server.PhaseServing, wire.OpTicket, stormRequestRate, true},
		{server.PhaseServing, wire.OpTicket, stormRequestRate - 1, false},
	} {
		status.Phase = step.phase
		status.Counters.Requests[step.op] += step.requestCount
		status.Counters.TicketsIssued = status.Counters.Requests[wire.OpTicket]
		if isStorm := detector.update(&status, time.Duration(second+1)*time.Second); isStorm != step.isStorm {
			t.Errorf("%+v: update returned %t", step, isStorm)
		}
	}
}
