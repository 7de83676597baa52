package simulator

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// stampTime is enough for a server to log a later stamp than that of its last change.
	stampTime = time.Second
	// subscriptionTime is enough for a wallet's first poll.
	subscriptionTime = 9 * time.Second
	// noticeTime is enough for a recovery and the repair that it prompts, and much less than a poll interval.
	noticeTime = 1500 * time.Millisecond
)

// newWalletTrace returns a trace of 5 servers without faults, in which only P and A run and have subscribed.
func newWalletTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 5, slices.Concat([]Step{
		healNetwork(), operate(actionStartWallet, walletP), operate(actionStartWallet, walletA), wait(subscriptionTime),
	}, steps)...)
}

// newPaidTrace returns a wallet trace in which A has saved coin 0 on all servers. Slot 1 holds
// S4's disk from just before, whose horizon is above the stamps of A's other coin.
func newPaidTrace(name string, steps ...Step) Schedule {
	return newWalletTrace(name, slices.Concat([]Step{
		operate(actionRotate, walletP).onCoin(1), wait(stampTime), takeSnapshot(s4, 1),
		pay(walletP, walletA), awaitOutcome(walletA, "saved"), awaitStates("A2 A2 A2 A2 A2"), wait(stampTime),
	}, steps)...)
}

func stepClock(servers quorum.Set, duration time.Duration) Step {
	return Step{Action: actionStepClock, Servers: servers, Duration: duration}
}

func buildHorizonTraces() []Schedule {
	const healed, fractured = "A2 A2 A2 A2 A2", "A2 A2 A2 A2 A2?"
	stopA, startA := operate(actionCrashWallet, walletA), operate(actionStartWallet, walletA)
	// A crash may lose unsynced entries, and a start may compact the log.
	restartA := []Step{stopA, startA, wait(settleTime), stopA}
	return []Schedule{
		newPaidTrace("horizon_misses_vote", slices.Concat(restartA, restartA, []Step{
			restore(s4, 1), start(s4), awaitStates(fractured), startA, awaitStates(healed)})...),

		newPaidTrace("horizon_misses_repair",
			stopA, wipe(s4), start(s4), awaitStates(fractured), wait(stampTime), takeSnapshot(s4, 2),
			startA, awaitStates(healed), wait(stampTime), operate(actionRotate, walletA).onCoin(getKeyCoin(walletA)), wait(stampTime),
			restore(s4, 2), start(s4), awaitStates(fractured), awaitStates(healed)),

		newPaidTrace("only_latest_horizon_applied",
			stopA, restore(s4, 1), start(s4), awaitStates(fractured), wait(stampTime),
			crash(crashPower, s4), start(s4), awaitStates(fractured), startA, awaitStates(healed)),

		newPaidTrace("pushed_recovery_skips_earlier_one",
			// The notice for the first recovery is lost, and the next one names only the second.
			drop(kindWalletReply, allOf5, allOf5), restore(s4, 1), start(s4), awaitStates(fractured), wait(recoveryTime),
			crash(crashPower, s4), hold(kindWalletReply, allOf5, allOf5), start(s4), wait(stampTime),
			release(kindWalletReply, allOf5), healNetwork(), awaitStates(healed)),

		newPaidTrace("reply_skips_recovery",
			// A first hears of the recovery in the reply to a ballot.
			stopA, restore(s4, 1), start(s4), awaitStates(fractured),
			startA, pay(walletP, walletA).onCoin(1), awaitStates(healed)),

		newWalletTrace("horizon_of_abandoned_timeline",
			// S4 logs a stamp an hour ahead, which no peer hears of.
			drop(kindHeartbeat, s4, allOf5), stepClock(s4, time.Hour), operate(actionRotate, walletP).onCoin(1), wait(stampTime), takeSnapshot(s4, 1),
			wipe(s4), healNetwork(), start(s4), wait(noticeTime), pay(walletP, walletA), awaitStates(healed), wait(stampTime),
			restore(s4, 1), start(s4), awaitStates(fractured), awaitStates(healed)),

		newWalletTrace("old_acknowledgement_confirms",
			// S4's vote is one of too few, and A has handled S4's wipe by the time that the others vote.
			drop(kindPropose|kindQuery|kindTicketCheck, allOf5, allOf5), drop(kindWalletRequest, allOf5, s1|s2|s3),
			pay(walletP, walletA), awaitStates("P1>A P1 P1 P1 P1>A"),
			wait(settleTime), drop(kindWalletRequest, allOf5, s4), wipe(s4), start(s4), wait(20*time.Second),
			allow(kindWalletRequest, allOf5, s1|s2|s3), awaitStates("P1>A P1>A P1>A P1>A P1?"), wait(stampTime),
			healNetwork(), awaitStates(healed)),

		newWalletTrace("undecided_vote_below_horizon",
			drop(kindPropose|kindQuery, allOf5, allOf5), drop(kindWalletRequest|kindRelayed, allOf5, s3),
			pay(walletP, walletA), awaitOutcome(walletA, "saved"), stopA, wait(stampTime),
			operate(actionRotate, walletP).onCoin(1), wait(stampTime), takeSnapshot(s4, 1),
			// The snapshot is discarded, and too few voters answer for S4 to adopt the record.
			crash(crashPower, s4), start(s4), wait(stampTime), drop(kindCompare, s4, s2), restore(s4, 1), start(s4),
			awaitStates("P1>A P1>A P1>A P1 P1/1-+"), healNetwork(), startA, awaitStates(healed)),

		newWalletTrace("reverted_record_below_horizon",
			// Only S4 learns of the decision, and drops the AN of P, who still holds the coin.
			drop(kindPropose|kindQuery, allOf5, allOf5), vote(walletA, 0, allOf5&^s4), vote(walletB, 0, s4),
			wait(settleTime),
			query(s4, allOf5), awaitStates("P1>A P1>A P1>A P1>A A2?"), dropRequests(s4), wait(stampTime),
			takeSnapshot(s4, 1),
			crash(crashPower, s4), start(s4), wait(stampTime), drop(kindCompare, s4, s2), restore(s4, 1), start(s4),
			awaitStates("P1>A P1>A P1>A P1>A P1?/1-+"), wait(30*time.Second)),

		newWalletTrace("dropped_vote_counts_as_stored_number",
			// A's last report from S4 is a vote that round 1 drops, before A wins that round on the other servers.
			drop(kindPropose|kindQuery, allOf5, allOf5), dropRequests(allOf5&^s4), pay(walletP, walletA),
			awaitStates("P1 P1 P1 P1 P1>A"),
			wait(settleTime), dropRequests(s4), closeRound(allOf5), query(allOf5, allOf5),
			expectStates("P1/1 P1/1 P1/1 P1/1 P1/1"),
			allow(kindWalletRequest, allOf5, allOf5&^s4), awaitStates("P1/1>A P1/1>A P1/1>A P1/1>A P1/1"),
			wait(stampTime),
			healNetwork(), awaitStates(healed)),
	}
}

func buildNoticeTraces() []Schedule {
	var wipes []Step
	for server := range allOf5.Members() {
		wipes = append(wipes, wipe(newSet(server)), start(newSet(server)), expectStatesAfter(noticeTime, "P1 P1 P1 P1 P1"), wait(wire.PollInterval))
	}
	return []Schedule{
		// One of the wiped servers holds P's primary subscription. P renews both before the next wipe.
		newWalletTrace("repair_waits_for_poll", wipes...),

		newPaidTrace("received_coin_waits_for_poll", restore(s4, 1), start(s4), expectStatesAfter(noticeTime, "A2 A2 A2 A2 A2")),

		newWalletTrace("lost_notice_waits_for_poll",
			drop(kindWalletReply, allOf5, allOf5), wipe(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?"), wait(tickInterval+settleTime),
			healNetwork(), expectStatesAfter(noticeTime, "P1 P1 P1 P1 P1")),
	}
}
