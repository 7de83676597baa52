package simulator

import (
	"slices"
	"time"
)

// segmentLoadTime lets a recovery repair the first segment's coins before it has loaded the last one.
const segmentLoadTime = 2 * time.Second

// newEarlyFixTrace returns a paid trace in which S4 starts slowly from its disk of before the payment, after faults.
func newEarlyFixTrace(name string, faults []Step, steps ...Step) Schedule {
	return newPaidTrace(name, slices.Concat(
		[]Step{slowLoad(s4, segmentLoadTime), restore(s4, 1)}, faults, []Step{start(s4)}, steps)...)
}

// newFailbackTrace returns a trace in which the second machine of S4 confirms A's fix, and never serves.
// The first machine, which lacks the payment, then returns with steps.
func newFailbackTrace(name string, steps ...Step) Schedule {
	return newWalletTrace(name, slices.Concat([]Step{
		takeSnapshot(s4, 1), {Action: actionFailOver, Servers: s4, Count: 1},
		pay(walletP, walletA), awaitOutcome(walletA, "saved"), slowLoad(s4, segmentLoadTime), start(s4),
		awaitStates("A2 A2 A2 A2 (A2)"), wait(recoveryTime), failBack(s4),
	}, steps, []Step{start(s4), awaitStates("A2 A2 A2 A2 A2")})...)
}

func buildEarlyFixTraces() []Schedule {
	const healed, fixedEarly, uncompared = "A2 A2 A2 A2 A2", "A2 A2 A2 A2 (A2)", "A2 A2 A2 A2 (P1)"
	const fractured = "A2 A2 A2 A2 A2?"
	holdReports := []Step{hold(kindCompareReply, allOf5, s4)}
	releaseReports := []Step{allow(kindCompareReply, allOf5, s4), release(kindCompareReply, s4)}
	startB := []Step{operate(actionStartWallet, walletB), wait(subscriptionTime)}
	return []Schedule{
		newEarlyFixTrace("fix_waits_for_whole_table", nil, awaitStates(fixedEarly), awaitStates(healed)),

		// The ticket check ends before the comparison, so S4 needs no further one.
		newEarlyFixTrace("fix_precedes_comparison", holdReports, slices.Concat([]Step{
			expectStatesAfter(2*segmentLoadTime, uncompared), drop(kindTicketCheck, s4, allOf5),
		}, releaseReports, []Step{awaitStates(healed)})...),

		newEarlyFixTrace("deferred_fix_outlives_tickets", holdReports, slices.Concat([]Step{
			wait(segmentLoadTime), drop(kindTicketCheck, s4, allOf5), operate(actionCrashWallet, walletA),
			expectStatesAfter(ticketLifetime, uncompared),
		}, releaseReports, []Step{awaitStates(fractured), expectStatesAfter(stampTime, fractured)})...),

		// S4 approves A's fix, and first compares the coin after A has spent it.
		newEarlyFixTrace("deferred_fix_reverts_owner", append(startB, drop(kindCompare, s4, allOf5)),
			expectStatesAfter(segmentLoadTime, uncompared), pay(walletA, walletB), awaitOutcome(walletB, "saved"),
			operate(actionCrashWallet, walletB), awaitStates("B3 B3 B3 B3 (P1)"), healNetwork(),
			awaitStates("B3 B3 B3 B3 B3?"), expectStatesAfter(stampTime, "B3 B3 B3 B3 B3?")),

		newEarlyFixTrace("deferred_fix_outlives_epoch", holdReports, slices.Concat([]Step{
			wait(segmentLoadTime), crash(crashPower, s0), start(s0), wait(segmentLoadTime),
		}, releaseReports, []Step{awaitStates(healed)})...),

		newEarlyFixTrace("early_fix_lost_in_crash", nil, awaitStates(fixedEarly), wait(settleTime),
			operate(actionCrashWallet, walletA), crash(crashPower, s4), start(s4), awaitStates(healed)),

		// A has S4's confirmation from an incarnation that never serves.
		newEarlyFixTrace("second_restore_hides_early_fix", nil, awaitStates(fixedEarly), wait(recoveryTime),
			restore(s4, 1), start(s4), awaitStates(uncompared), awaitStates(healed)),

		newEarlyFixTrace("snapshot_of_recovery_hides_early_fix", nil,
			wait(recoveryTime), takeSnapshot(s4, 2), awaitStates(fixedEarly), awaitStates(healed), wait(stampTime),
			restore(s4, 2), start(s4), awaitStates(uncompared), awaitStates(healed)),

		newFailbackTrace("resumed_process_hides_early_fix"),
		newFailbackTrace("rebooted_first_machine_hides_early_fix", crash(crashPower, s4)),

		// After the wipe, S4 discards the restored disk both times.
		newPaidTrace("discarded_disk_hides_early_fix",
			wipe(s4), start(s4), awaitStates(fractured), awaitStates(healed), wait(stampTime),
			slowLoad(s4, segmentLoadTime), restore(s4, 1), start(s4), awaitStates(fixedEarly), wait(recoveryTime),
			restore(s4, 1), start(s4), awaitStates(uncompared), awaitStates(healed)),

		// The damage lies in the last segment, and takes the AN of a coin below the first horizon.
		newEarlyFixTrace("damage_after_early_fix_keeps_horizon",
			[]Step{operate(actionStartWallet, walletC), damageSegment(s4, getKeyCoin(walletC))},
			awaitStates(fixedEarly), awaitStates("C1 C1 C1 C1 C1").onCoin(getKeyCoin(walletC)), awaitStates(healed)),

		newEarlyFixTrace("fix_lands_in_damaged_segment", []Step{damageSegment(s4, 0)},
			awaitStates(healed), awaitStates("P2 P2 P2 P2 P2").onCoin(1)),

		newTrace("lying_source_precedes_early_fix", 9,
			healNetwork(), operate(actionStartWallet, walletP), operate(actionStartWallet, walletA),
			wait(subscriptionTime), pay(walletP, walletA), awaitStates("A2 A2 A2 A2 A2 A2 A2 A2 A2"), wait(stampTime),
			tellLie(s0, lieMix, s8), slowLoad(s8, 2*segmentLoadTime), restore(s8, 0), start(s8),
			awaitStates("A2 A2 A2 A2 A2 A2 A2 A2 (A2)"), awaitStates("A2 A2 A2 A2 A2 A2 A2 A2 A2")),

		// S4's disk has every transfer from before the recoveries of S0 and S1. B's fix adds a later one.
		newPaidTrace("early_fix_raises_false_alert",
			crash(crashPower, s4), crash(crashPower, s0), start(s0), awaitStates("A2 A2 A2 A2 down"),
			crash(crashPower, s1), start(s1), awaitStates("A2 A2 A2 A2 down"),
			slowLoad(s4, 12*time.Second), drop(kindWalletRequest, allOf5, s4), start(s4), wait(13*time.Second),
			operate(actionStartWallet, walletB), pay(walletA, walletB),
			awaitStates("B3 B3 B3 B3 (B3)"), awaitStates("B3 B3 B3 B3 B3"), wait(stampTime)),
	}
}
