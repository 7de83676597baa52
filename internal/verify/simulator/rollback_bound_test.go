package simulator

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
)

// selectServers returns the servers from first to before end.
func selectServers(first, end int) quorum.Set { return 1<<end - 1<<first }

// runBeyondBound saves coin 0 for A on holders, whose peers are down meanwhile. It then runs faults without
// the rollback bound, and offers the same payment to B before it starts all servers. Nobody may get the coin
// before the operators' order, and A's record must prevail after it.
func runBeyondBound(t *testing.T, holders quorum.Set, faults ...Step) {
	t.Helper()
	w := startWorld(t, newSituation(25,
		crash(crashProcess, allOf25&^holders), pay(walletP, walletA), awaitOutcome(walletA, "saved"), wait(time.Second),
		operate(actionCrashWallet, walletA)))
	w.exceedsRollbackBound = true
	w.executeAll(append(faults, wait(5*time.Second), leakTokens(walletB), wait(5*time.Second)))
	w.executeAll([]Step{healNetwork(), start(allOf25), wait(10 * time.Second)})
	if states := w.describeFleet(0); strings.Count(states, "A2") > 6 {
		t.Errorf("states are %s before the order, expected A2 on the last holders alone", states)
	}
	orderAdoption(t, w)
	if w.converge(); w.err != nil {
		t.Fatal(w.err)
	}
	if states := w.describeFleet(0); states != repeatState("A2", 25) {
		t.Errorf("states are %s, expected A2 on every server", states)
	}
	if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.process.node.GetStatus().Counters.RollbackConflicts == 1 }) {
		t.Error("no server counted one rollback conflict")
	}
}

func orderAdoption(t *testing.T, w *world) {
	t.Helper()
	// A failed run skips its remaining steps, so a server may have no process.
	if w.err != nil {
		t.Fatal(w.err)
	}
	for _, m := range w.machines {
		if _, err := m.process.node.OrderAdoption(); err != nil {
			t.Fatalf("S%d: %v", m.index, err)
		}
	}
}

func TestNewerRecordSurvivesTooManyRollbacks(t *testing.T) {
	for name, c := range map[string]struct{ holders, restored quorum.Set }{
		"8 of 14":  {selectServers(0, 14), selectServers(6, 14)},
		"9 of 14":  {selectServers(0, 14), selectServers(5, 14)},
		"19 of 25": {allOf25, selectServers(6, 25)}, "23 of 25": {allOf25, selectServers(2, 25)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBeyondBound(t, c.holders, restore(c.restored, 0), start(allOf25))
		})
	}
}

// S2 to S8 return to before a reboot of the fleet, so the disks of S0 and S1 may be foreign.
func TestRollbackAcrossAFleetRebootWaitsForTrustedDisks(t *testing.T) {
	w := startWorld(t, newSituation(9,
		crash(crashPower, allOf9), start(allOf9), wait(5*time.Second), pay(walletP, walletA), awaitOutcome(walletA, "saved"), wait(time.Second),
		crash(crashPower, allOf9)))
	w.exceedsRollbackBound = true
	for _, m := range w.machines {
		m.lastServedID = 0 // Beyond the bound, a set read may miss that a disk is abandoned.
	}
	w.executeAll([]Step{restore(allOf9&^(s0|s1), 0), start(allOf9), expectStatesAfter(10*time.Second, repeatState("recovering", 9))})
	for _, m := range w.machines {
		if !m.isServing() {
			m.crash(crashProcess)
			w.runFor(5 * time.Second)
			var overridden []uint64
			for _, peer := range w.machines {
				overridden = append(overridden, peer.history.lineage.Set.ListLatestIDs()[m.index]...)
			}
			w.err = errors.Join(w.err, membership.TrustDisk(m.getStoreOptions(), overridden...))
			m.start()
			w.runFor(5 * time.Second)
		}
	}
	orderAdoption(t, w)
	if w.converge(); w.err != nil || w.describeFleet(0) != repeatState("A2", 9) {
		t.Errorf("states are %s, expected A2 on every server; error: %v", w.describeFleet(0), w.err)
	}
}

// In each case 8 of 14 holders are restored, and 18 peers without the record answer them first.
func TestRecoveryWaitsForTheLastHolders(t *testing.T) {
	survivors, restored := selectServers(0, 6), selectServers(6, 14)
	delay := func(kinds KindSet) Step {
		return Step{Action: actionDelay, Kinds: kinds, Servers: survivors, Peers: restored, Duration: 600 * time.Millisecond}
	}
	for name, faults := range map[string][]Step{
		"one holder is down":              {crash(crashProcess, s0)},
		"holders compare slowly":          {delay(kindCompareReply)},
		"holders are known only to peers": {delay(allKinds &^ walletKinds)},
		"holders answer queries slowly":   {drop(kindCompare, restored, s0), delay(kindQueryReply)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBeyondBound(t, survivors|restored, slices.Concat(
				[]Step{restore(restored, 0), start(selectServers(14, 25)), wait(time.Second)}, faults,
				[]Step{start(restored)})...)
		})
	}
}

func TestRecoveryDoesNotWaitForAPeerThatIsDown(t *testing.T) {
	requireSuccess(t, newSituation(5,
		operate(actionCrashWallet, walletP), crash(crashProcess, s0), wait(8*heartbeatInterval),
		wipe(s4), start(s4), expectStatesAfter(recoveryTime, "down P1 P1 P1 P1?")))
}

// S2 to S8 lose A's record while its last holders are down. B saves the payment and rotates the coin, so that no record conflicts.
func TestDoubleSpendIsReportedAfterTheCoinHasMovedOn(t *testing.T) {
	const holders = s0 | s1
	for name, kind := range map[string]CrashKind{"holders restart": crashProcess, "holders reboot": crashPower} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startWorld(t, newSituation(9,
				pay(walletP, walletA), awaitOutcome(walletA, "saved"), wait(time.Second), operate(actionCrashWallet, walletA), crash(kind, holders)))
			w.exceedsRollbackBound = true
			w.executeAll([]Step{restore(allOf9&^holders, 0)})
			// The checks would end the run at the second save, so they forget the first.
			history := &w.checker.coins[0]
			history.saved, history.attestations = history.saved[:1], nil
			w.machines[0].isLost[0], w.machines[1].isLost[0] = true, true
			w.executeAll([]Step{
				start(allOf9 &^ holders), wait(5 * time.Second), leakTokens(walletB), awaitOutcome(walletB, "saved"),
				operate(actionRotate, walletB), awaitOutcome(walletB, "saved"), wait(time.Second),
				// The checks forget B's saves too, and would then take it as a violation that P drops its spent coin.
				operate(actionCrashWallet, walletP),
			})
			history.saved = history.saved[:1]
			w.executeAll([]Step{start(holders), wait(10 * time.Second)})
			if w.err != nil {
				t.Fatal(w.err)
			}
			for server := range holders.Members() {
				if count := w.machines[server].process.node.GetStatus().Counters.RollbackConflicts; count != 1 {
					t.Errorf("S%d counts %d rollback conflicts, expected 1; states: %s", server, count, w.describeFleet(0))
				}
			}
		})
	}
}

// S4 alone replaces P's AN, and logs a later stamp. All voters then lose their votes, so its discarded disk
// returns to P's record without a fence.
func TestRecordThatRevertsBeyondTheBoundHidesNoLostNumber(t *testing.T) {
	const voters = allOf5 &^ s4
	w := startWorld(t, newTrace("reverted", 5,
		wait(stampTime), vote(walletA, 0, voters), vote(walletB, 0, s4), wait(settleTime), query(s4, allOf5),
		awaitStates("P1>A P1>A P1>A P1>A A2?"), wait(stampTime), takeSnapshot(s4, 1),
		crash(crashPower, s4), start(s4), wait(time.Second), crash(crashProcess, s4)))
	w.exceedsRollbackBound = true
	w.checker.coins[0].saved = w.checker.coins[0].saved[:1] // The checks would end the run when A's record is lost.
	for server := range voters.Members() {
		w.machines[server].process.call(func(p *process) {
			state := p.store.Get(0)
			forgetVote(&state)
			p.store.Put(0, state)
			p.view.states[0] = state
			p.RequestFlush()
		})
	}
	w.executeAll([]Step{
		wait(settleTime), restore(s4, 1), start(s4), awaitStates("P1 P1 P1 P1 P1?"),
		// An unknown-key hint from S4 would reveal the missing AN too.
		dropRequests(s4), operate(actionStartWallet, walletP), wait(30 * time.Second),
		healNetwork(), awaitStates("P1 P1 P1 P1 P1"),
	})
	if w.err != nil {
		t.Fatal(w.err)
	}
}
