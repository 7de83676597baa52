package simulator

import "slices"

// newHostTrace is newPaidTrace in a host. A's key coin and P's are older than slot 1, and their other coins are newer.
func newHostTrace(name string, steps ...Step) Schedule {
	trace := newPaidTrace(name, steps...)
	trace.IsHosted = true
	return trace
}

func buildHostTraces() []Schedule {
	const healed, fractured = "A2 A2 A2 A2 A2", "A2 A2 A2 A2 A2?"
	// B has no coin at risk, so its start runs the host without the accounts that have.
	stopHost, startHost := operate(actionCrashWallet, walletA), operate(actionStartWallet, walletB)
	rotateKeyCoin := []Step{
		operate(actionStartWallet, walletC), operate(actionRotate, walletC).onCoin(getKeyCoin(walletC)), wait(stampTime),
	}
	// Slot 2 has a horizon above A's vote, and lacks the AN that the host then repairs.
	snapshotFractured := []Step{
		stopHost, restore(s4, 1), start(s4), awaitStates(fractured), wait(stampTime), takeSnapshot(s4, 2),
	}
	return []Schedule{
		newHostTrace("host_repairs_only_loaded_accounts",
			stopHost, wipe(s4), start(s4), awaitStates(fractured), startHost, awaitStates(healed),
			awaitStates("P2 P2 P2 P2 P2").onCoin(1)),

		newHostTrace("host_forgets_finished_sweep", slices.Concat(snapshotFractured,
			[]Step{startHost, awaitStates(healed), wait(stampTime)}, rotateKeyCoin,
			[]Step{stopHost, restore(s4, 2), start(s4), awaitStates(fractured), startHost, awaitStates(healed)})...),

		newHostTrace("host_forgets_open_sweep",
			// The host hears of the first recovery, and cannot repair before the second.
			drop(kindIssueRequest, allOf5, allOf5), restore(s4, 1), start(s4), awaitStates(fractured), wait(2*stampTime),
			crash(crashPower, s4), start(s4), wait(2*stampTime), healNetwork(), awaitStates(healed)),

		newHostTrace("host_loses_sweep_in_crash",
			drop(kindIssueRequest, allOf5, allOf5), restore(s4, 1), start(s4), awaitStates(fractured), wait(2*stampTime),
			stopHost, healNetwork(), startHost, awaitStates(healed)),

		newHostTrace("host_confirms_refused_coin",
			// B's abandoned vote makes the issuers refuse coin 0, and the sweep must leave it to A.
			stopHost, restore(s4, 1), start(s4), awaitStates(fractured),
			drop(kindPropose|kindQuery|kindClose, allOf5, allOf5), vote(walletB, 0, s0|s1), wait(settleTime),
			startHost, wait(3*stampTime), stopHost, healNetwork(), wait(stampTime), startHost),

		newHostTrace("host_forgets_missed_ballot",
			crash(crashProcess, s4), pay(walletP, walletA).onCoin(1), awaitOutcome(walletA, "saved"), wait(stampTime),
			stopHost, start(s4), startHost, awaitStates("A3 A3 A3 A3 A3").onCoin(1)),
	}
}
