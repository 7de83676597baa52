package simulator

import (
	"errors"
	"flag"
	"runtime"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

var firstSeed = flag.Uint64("first-seed", 0, "seed of the first run of each scenario")

// requireSuccess runs schedule. After an unmet expectation it also reports what the invariants alone find.
func requireSuccess(t *testing.T, schedule Schedule) Result {
	t.Helper()
	schedule.Seed += *firstSeed
	result := Run(&schedule, nil)
	if errors.Is(result.Err, ErrExpectation) {
		schedule.IgnoresExpectations = true
		result.Err = errors.Join(Run(&schedule, nil).Err, result.Err)
	}
	if result.Err != nil {
		t.Fatalf("seed %d: %v", schedule.Seed, result.Err)
	}
	return result
}

func TestTraces(t *testing.T) {
	for _, trace := range GetTraces() {
		t.Run(trace.Name, func(t *testing.T) {
			t.Parallel()
			for trace.Seed = range 8 {
				requireSuccess(t, trace)
			}
		})
	}
}

func TestGeneratedSchedulesHoldThePromisesAndReachEveryPath(t *testing.T) {
	summary := Search(0, 2000, runtime.GOMAXPROCS(0), 3, time.Hour)
	for _, failure := range summary.Failures {
		t.Errorf("go run ./cmd/lodestone-sim replay --shrink %d: %v", failure.Seed, failure.Err)
	}
	for index, count := range summary.Coverage {
		if count == 0 {
			t.Errorf("no schedule reached the path %q", pathNames[index])
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(100) {
		var firstLog, secondLog strings.Builder
		first, second := Run(GenerateSchedule(seed), &firstLog), Run(GenerateSchedule(seed), &secondLog)
		if firstLog.String() != secondLog.String() || first.Digest != second.Digest {
			t.Fatalf("seed %d: two runs differ, with digests %x and %x", seed, first.Digest, second.Digest)
		}
		if silent := Run(GenerateSchedule(seed), nil); silent.Digest != first.Digest {
			t.Fatalf("seed %d: digest is %x without a log, expected %x", seed, silent.Digest, first.Digest)
		}
		if digests[first.Digest] {
			t.Fatalf("seed %d: digest %x equals that of an earlier seed", seed, first.Digest)
		}
		digests[first.Digest] = true
	}
}

func TestShrinkKeepsOnlyTheStepsThatAFailureNeeds(t *testing.T) {
	trace := newTrace("unmet", 5, wait(settleTime), vote(walletA, 0, s0), expectStatesAfter(settleTime, "P1 P1 P1 P1 P1"))
	smallest := Shrink(&trace)
	if len(smallest.Steps) != 2 || smallest.Steps[0].Action != actionVote {
		t.Fatalf("shrunk steps are %+v, expected the vote and the expectation", smallest.Steps)
	}
}

// The fault model has limits. Outside them the promises break, and the checks must say so.
func TestChecksFailBeyondTheRollbackBound(t *testing.T) {
	w := startWorld(t, newTrace("saved", 5,
		vote(walletA, 0, allOf5&^s4), wait(settleTime), query(allOf5&^s4, allOf5), awaitStates("A2 A2 A2 A2 P1")))
	for _, m := range w.machines[:4] {
		m.rollBack(m.snapshots[0])
		clear(m.isLost[:])
	}
	w.converge()
	if !errors.Is(w.err, ErrSafety) {
		t.Fatalf("restoring all four holders of a saved record gave %v, expected %v", w.err, ErrSafety)
	}
}

func TestServerResumedFromMemoryImageRecovers(t *testing.T) {
	w := startWorld(t, newTrace("voted", 5, takeSnapshot(s4, 1), vote(walletA, 0, s0|s4), wait(2*heartbeatInterval)))
	m := w.machines[4]
	m.returnToImage(m.snapshots[1])
	w.executeAll([]Step{start(s4), awaitStates("P1>A P1 P1 P1 P1"), wait(2 * heartbeatInterval)})
	if incarnationCount := m.process.node.GetStatus().Incarnations; w.err != nil || incarnationCount != 2 {
		t.Fatalf("S4 has taken %d incarnations, expected 2; error: %v", incarnationCount, w.err)
	}
}

func TestResumedMemoryImageHidesNoLostNumber(t *testing.T) {
	w := startWorld(t, newPaidTrace("paid"))
	// A would repair the coin under any horizon if its crash lost the confirmation of S4.
	payee := w.wallets[walletA]
	if holding, isHeld := payee.run.client.GetHolding(0); !isHeld || holding.UnconfirmedServers != 0 {
		t.Fatalf("A's holding of coin 0 is %+v, expected one without unconfirmed servers", holding)
	}
	payee.syncedCount = len(payee.batches)
	w.executeAll([]Step{operate(actionCrashWallet, walletA), drop(kindHeartbeat, allOf5, s4)})
	w.machines[4].returnToImage(w.machines[4].snapshots[1])
	// Before a heartbeat stops it, S4 logs a later stamp than that of the lost AN.
	w.executeAll([]Step{
		start(s4), expectStatesAfter(10*stampTime, "A2 A2 A2 A2 P1"), vote(walletB, 0, s4).onCoin(unmintedCoin),
		expectStatesAfter(stampTime, "0 0 0 0 0>B").onCoin(unmintedCoin), healNetwork(), awaitStates("A2 A2 A2 A2 A2?"),
	})
	if w.converge(); w.err != nil {
		t.Fatal(w.err)
	}
}

// returnToImage takes the witness back with the disk, so only the peers know of the later log position.
func (m *machine) returnToImage(image *snapshot) {
	m.rollBack(image)
	m.fs, m.writtenPosition = image.fs.Clone(true), 0
}

// startWorld returns the world after the steps of schedule.
func startWorld(t *testing.T, schedule Schedule) *world {
	t.Helper()
	image, err := getFleetImage(schedule.Layout)
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(schedule.Layout, schedule.Seed+*firstSeed, nil)
	w.startFrom(image)
	if w.executeAll(schedule.Steps); w.err != nil {
		t.Fatal(w.err)
	}
	return w
}

func TestSearchReportsScheduleThatExceedsTimeout(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	blocked := newTrace("blocked", 5, corruptCoin(s4, func(*replica.State) { <-release }))
	if err := runWithTimeout(&blocked, time.Millisecond).Err; !errors.Is(err, ErrTimeout) {
		t.Fatalf("a blocked schedule gave %v, expected %v", err, ErrTimeout)
	}
}

func TestCoinWithWrongNumbersConverges(t *testing.T) {
	for _, wrong := range []quorum.Set{s3 | s4, allOf5} {
		forgery := []Step{
			collectTickets(allOf5, wrong), wait(settleTime),
			presentTickets(wrong).forged(forgeryWrongNumber), awaitFixResult("pass"), wait(settleTime),
		}
		requireSuccess(t, newTrace("wrong_numbers", 5, forgery...))
		requireSuccess(t, newTrace("wrong_numbers_and_wipe", 5, append(forgery, wipe(s1))...))
	}
}

func TestConvergenceAllowsForDocumentedLimits(t *testing.T) {
	requireSuccess(t, newTrace("operators_wipe_a_restored_foreign_disk", 9,
		crash(crashPower, allOf9), restoreForeign(s4|s7), takeSnapshot(s7, 1), restoreClone(s7), restore(s7, 1)))
}
