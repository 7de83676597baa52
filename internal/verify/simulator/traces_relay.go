package simulator

import "time"

// newRelayTrace returns a wallet trace in which S4 is wiped while fault stops P's repair.
func newRelayTrace(name string, fault Step, steps ...Step) Schedule {
	return newWalletTrace(name, append([]Step{fault, wipe(s4), start(s4), expectStatesAfter(noticeTime, "P1 P1 P1 P1 P1?")}, steps...)...)
}

func buildRelayTraces() []Schedule {
	const healed, retryTime = "P1 P1 P1 P1 P1", 4 * time.Second
	return []Schedule{
		newRelayTrace("lost_boxes_end_repair", drop(kindIssueReply, allOf5, allOf5),
			allow(kindIssueReply, s0|s1|s2, allOf5), expectStatesAfter(retryTime, healed)),

		newRelayTrace("lost_pulled_fix_ends_repair", drop(kindRelayed, allOf5, s4),
			healNetwork(), expectStatesAfter(retryTime, healed)),

		newRelayTrace("held_fix_outlives_issuers", drop(kindRelayed, allOf5, s4),
			crash(crashProcess, s0|s1), start(s0|s1), wait(noticeTime), healNetwork(), expectStatesAfter(retryTime, healed)),

		newRelayTrace("held_fix_outlives_owner", hold(kindRelayed, allOf5, s4),
			// S4 hears nothing of the transfer, so only the issuers can refuse the fix.
			drop(kindPropose|kindCertify|kindQuery|kindQueryReply|kindDiff, allOf5, s4), drop(kindDiff, s4, allOf5), vote(walletA, 0, s0|s1|s2|s3), awaitStates("A2 A2 A2 A2 P1?"),
			release(kindRelayed, s4), expectStatesAfter(noticeTime, "A2 A2 A2 A2 P1?")),

		newRelayTrace("held_fix_outlives_tickets", hold(kindRelayed, allOf5, s4),
			drop(kindRelayed, allOf5, s4), wait(ticketLifetime), release(kindRelayed, s4), expectStatesAfter(noticeTime, "P1 P1 P1 P1 P1?")),
	}
}
