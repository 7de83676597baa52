package simulator

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/store"
)

// Five of nine servers discard their disks. With the two servers that missed A's payment, they would be a recovery quorum.
func TestTooManyDiscardedServersWaitForAnOperator(t *testing.T) {
	const discarded = s0 | s1 | s2 | s3 | s4
	w := startWorld(t, newTrace("paid", 9,
		vote(walletA, 0, discarded|s5|s6), wait(settleTime), allowQueries(discarded|s5|s6), resolve(discarded|s5|s6), awaitStates("A2 A2 A2 A2 A2 A2 A2 P1 P1"),
		takeSnapshot(discarded, 1), crash(crashPower, discarded), start(discarded), awaitStates("A2 A2 A2 A2 A2 A2 A2 P1 P1"), crash(crashProcess, s5|s6)))
	w.exceedsRollbackBound = true
	w.executeAll([]Step{restore(discarded, 1), start(discarded), expectStatesAfter(10*time.Second, repeatState("recovering", 5)+" down down P1 P1")})
	for _, m := range w.machines[:5] {
		w.err = errors.Join(w.err, m.process.store.FinishArchive())
		m.crash(crashProcess)
		// The operator answers for the disk, so the checks count it as current.
		m.lastServedID = 0
		w.err = errors.Join(w.err, store.Restore(m.getStoreOptions(), dataDirectory+"/discarded"), membership.TrustDisk(m.getStoreOptions()))
	}
	if w.executeAll([]Step{start(discarded), awaitStates("A2 A2 A2 A2 A2 down down P1 P1")}); w.err != nil {
		t.Fatal(w.err)
	}
}

func TestArchiveHoldsTheDataThatCatchUpHasOverwritten(t *testing.T) {
	for operationNumber, hasCrashed := 1, true; hasCrashed; operationNumber++ {
		w := startWorld(t, newTrace("discarded", 5, restoreForeign(s4), armCrash(crashPower, s4, operationNumber), start(s4), wait(time.Second)))
		m := w.machines[4]
		hasCrashed = m.process == nil
		m.fs.CrashAt(0)
		w.executeAll([]Step{start(s4), awaitStates("P1 P1 P1 P1 P1?"), wait(settleTime), crash(crashPower, s4)})
		restoreErr := store.Restore(m.getStoreOptions(), dataDirectory+"/discarded")
		archive, err := store.Open(m.getStoreOptions())
		if err := errors.Join(w.err, restoreErr, err); err != nil {
			t.Fatalf("crash at operation %d: %v", operationNumber, err)
		}
		if state := w.checker.describeState(0, new(archive.Get(0))); state != "A2" || operationNumber == 1 && !hasCrashed {
			t.Fatalf("crash at operation %d (reached: %t): the archive holds %s, expected A2", operationNumber, hasCrashed, state)
		}
	}
}

func TestForeignDisksAreDiscardedAfterAPowerLossInAnyStartOrder(t *testing.T) {
	for _, foreignCount := range []int{2, 6} {
		foreign := selectServers(0, foreignCount)
		for _, first := range []quorum.Set{allOf25, foreign, allOf25 &^ foreign, selectServers(0, 19)} {
			requireSuccess(t, newTrace("foreign", 25,
				crash(crashPower, s8), start(s8), wait(time.Second),
				crash(crashPower, allOf25), restoreForeign(foreign), start(first), wait(time.Second), start(allOf25),
				awaitStates(repeatState("P1?", foreignCount)+" "+repeatState("P1", 25-foreignCount))))
		}
	}
}

// No server has recovered since the copy, so the sets equal those after a rollback of S0 to S6.
func TestForeignDisksThatAreAheadWaitForTheirReplacement(t *testing.T) {
	requireSuccess(t, newTrace("foreign", 9,
		crash(crashPower, allOf9), restoreForeign(s7|s8), start(allOf9&^(s0|s1)), wait(time.Second), start(allOf9),
		expectStatesAfter(10*time.Second, repeatState("recovering", 9)),
		wipe(s7|s8), start(allOf9), awaitStates("P1 P1 P1 P1 P1 P1 P1 P1? P1?")))
}

// newMemoryCloneTrace gives S7 and S8 disks from a copy of the fleet that was resumed from memory images, and so took no IDs.
func newMemoryCloneTrace() Schedule {
	return newTrace("memory_clone", 9,
		Step{Action: actionRestoreForeign, Servers: s7 | s8, Count: int(copyOfMemory)}, healNetwork(), start(s7|s8))
}

// The same states arise if S0 to S6 are the clones, and S7 and S8 the last holders of a saved record.
func TestDisksOfAMemoryCloneTakeNoCoinAfterAPowerLoss(t *testing.T) {
	w := startWorld(t, newMemoryCloneTrace())
	w.executeAll([]Step{wait(time.Second), crash(crashPower, allOf9), start(allOf9), wait(10 * time.Second)})
	if state := w.machines[0].getState(0); w.err != nil || !state.Fenced || state.Record.Generation != 1 {
		t.Fatalf("the states are %s, expected a fenced P1 on S0; error: %v", w.describeFleet(0), w.err)
	}
	w.executeAll([]Step{wipe(s7 | s8), start(allOf9)})
	w.exceedsRollbackBound = true // The alert about the clones is expected.
	if w.converge(); w.err != nil || w.describeFleet(0) != repeatState("P1", 9) {
		t.Fatalf("the states are %s, expected P1 on every server; error: %v", w.describeFleet(0), w.err)
	}
}

// At least as many clones arrive as an adoption needs. Each recovers beside a serving fleet.
func TestRefutedClonesTakeNoCoinFromRecoveringServers(t *testing.T) {
	for _, test := range []struct {
		size       quorum.Size
		cloneCount int
	}{{9, 3}, {25, 7}, {25, 12}} {
		all, clones := test.size.All(), selectServers(int(test.size)-test.cloneCount, int(test.size))
		for name, rebooted := range map[string]quorum.Set{"one reboot": s0, "power loss": all} {
			t.Run(fmt.Sprintf("%d of %d, %s", test.cloneCount, test.size, name), func(t *testing.T) {
				t.Parallel()
				w := startWorld(t, newTrace("memory_clones", test.size, healNetwork()))
				w.exceedsRollbackBound = true
				for server := range clones.Members() {
					w.executeAll([]Step{
						{Action: actionRestoreForeign, Servers: newSet(server), Count: int(copyOfMemory)},
						start(newSet(server)), wait(recoveryTime),
					})
				}
				// The second reboot meets the marks that the first one has left.
				for range 2 {
					w.executeAll([]Step{crash(crashPower, rebooted), start(all), wait(10 * time.Second)})
					if state := w.machines[0].getState(0); w.err != nil || !state.Fenced || state.Record.Generation != 1 ||
						strings.Count(w.describeFleet(0), "A2") != test.cloneCount {
						t.Fatalf("the states are %s, expected a fenced P1 on S0, and A2 on each clone; error: %v",
							w.describeFleet(0), w.err)
					}
				}
				for server := range clones.Members() {
					w.executeAll([]Step{wipe(newSet(server)), start(all), wait(recoveryTime)})
				}
				if w.converge(); w.err != nil || w.describeFleet(0) != repeatState("P1", int(test.size)) {
					t.Fatalf("the states are %s, expected P1 on every server; error: %v", w.describeFleet(0), w.err)
				}
			})
		}
	}
}

// This is a known issue of the README. Three of nine disks that arrive during an outage look like the holders that a
// record keeps within the bound.
func TestKnownIssueManyMemoryClonesTakeACoinAfterAPowerLoss(t *testing.T) {
	w := startWorld(t, newTrace("memory_clones", 9))
	w.exceedsRollbackBound = true
	for server := range (s6 | s7 | s8).Members() {
		w.executeAll([]Step{{Action: actionRestoreForeign, Servers: 1 << server, Count: int(copyOfMemory)}})
	}
	w.executeAll([]Step{healNetwork(), crash(crashPower, allOf9), start(allOf9), wait(10 * time.Second)})
	if expected := "stores A2 for coin 0, which no round has decided"; !errors.Is(w.err, ErrSafety) ||
		!strings.Contains(w.err.Error(), expected) {
		t.Fatalf("the run gave %v, expected the known violation %q", w.err, expected)
	}
}

func TestDisksOfAMemoryCloneAreReportedAndCanBeWiped(t *testing.T) {
	w := startWorld(t, newMemoryCloneTrace())
	isReported := func() bool { return w.machines[0].process.node.GetStatus().Counters.RollbackConflicts > 0 }
	if !w.runUntil(time.Minute, isReported) {
		t.Fatalf("S0 reports no conflict after 1m; error: %v", w.err)
	}
	w.executeAll([]Step{wipe(s7 | s8), crash(crashPower, allOf9), start(allOf9), awaitStates("P1 P1 P1 P1 P1 P1 P1 P1? P1?")})
	if w.err != nil {
		t.Fatal(w.err)
	}
}

// Three disks of a memory clone exceed the bound of nine servers. Their reports arrive first, but six peers contradict them.
func TestRecordThatAQuorumRefutesIsNotAdoptedFromTheFirstReplies(t *testing.T) {
	const clones = s6 | s7 | s8
	w := startWorld(t, newTrace("memory_clones", 9))
	w.exceedsRollbackBound = true
	for server := range clones.Members() {
		w.executeAll([]Step{{Action: actionRestoreForeign, Servers: newSet(server), Count: int(copyOfMemory)}, start(newSet(server)), wait(time.Second)})
		// The clone stands for one whose catch-up has met too few attestations to mark its record.
		w.machines[server].process.call(func(p *process) {
			state := p.store.Get(0)
			state.IsRefuted = false
			p.store.Put(0, state)
			p.RequestFlush()
		})
	}
	w.executeAll([]Step{
		healNetwork(), {Action: actionDelay, Kinds: kindQueryReply, Servers: allOf9 &^ clones, Peers: allOf9, Duration: settleTime},
		expectStatesAfter(10*time.Second, "P1 P1 P1 P1 P1 P1 A2 A2 A2"),
	})
	if w.err != nil {
		t.Fatal(w.err)
	}
}
