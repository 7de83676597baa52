package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// selectServers returns the servers from first to before end.
func selectServers(first, end int) quorum.Set { return 1<<end - 1<<first }

// runBeyondBound saves coin 0 for A on holders, whose peers are down meanwhile. It then runs
// faults without the rollback bound, and offers the same payment to B. A's record must prevail.
func runBeyondBound(t *testing.T, holders quorum.Set, faults ...Step) {
	t.Helper()
	w := startWorld(t, newSituation(25,
		crash(crashProcess, allOf25&^holders), pay(walletP, walletA), awaitOutcome(walletA, "saved"), wait(time.Second),
		operate(actionCrashWallet, walletA)))
	w.exceedsRollbackBound = true
	w.executeAll(slices.Concat(faults, []Step{start(allOf25), leakTokens(walletB), wait(10 * time.Second)}))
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

func TestNewerRecordSurvivesTooManyRollbacks(t *testing.T) {
	survivors, restored := selectServers(0, 6), selectServers(6, 25)
	delayFromSurvivors := func(kinds KindSet, to quorum.Set) Step {
		return Step{Action: actionDelay, Kinds: kinds, Servers: survivors, Peers: to, Duration: 600 * time.Millisecond}
	}
	// The 12 servers that missed the payment are back before the restored holders start.
	lostHolders := selectServers(6, 13)
	restoreAmongStalePeers := []Step{restore(lostHolders, 0), start(selectServers(13, 25)), wait(time.Second)}
	cases := map[string]struct {
		holders quorum.Set
		faults  []Step
	}{
		"7 of 13 holders restored":  {selectServers(0, 13), restoreAmongStalePeers},
		"8 of 13 holders wiped":     {selectServers(0, 13), []Step{wipe(selectServers(5, 13))}},
		"19 of 25 holders restored": {allOf25, []Step{restore(restored, 0)}},
		"survivors compare slowly":  {allOf25, []Step{delayFromSurvivors(kindCompareReply, allOf25), restore(restored, 0)}},
		"survivors are known only through peers": {selectServers(0, 13),
			slices.Concat(restoreAmongStalePeers, []Step{delayFromSurvivors(allKinds&^walletKinds, lostHolders)})},
		"survivors answer queries slowly": {allOf25, []Step{
			drop(kindCompare, allOf25, selectServers(1, 6)), delayFromSurvivors(kindQueryReply, allOf25), restore(restored, 0)}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBeyondBound(t, c.holders, c.faults...)
		})
	}
}

func TestRecoveryDoesNotWaitForAPeerThatIsDown(t *testing.T) {
	requireSuccess(t, newSituation(5,
		operate(actionCrashWallet, walletP), crash(crashProcess, s0), wait(8*heartbeatInterval),
		wipe(s4), start(s4), expectStatesAfter(recoveryTime, "down P1 P1 P1 P1?")))
}
