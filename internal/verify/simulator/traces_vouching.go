package simulator

import "time"

func buildVouchingTraces() []Schedule {
	restoreForeignDisk := Step{Action: actionRestoreForeign, Servers: s4}
	return []Schedule{
		newTrace("foreign_disk_trusted", 5,
			restoreForeignDisk, start(s4), awaitStates("P1 P1 P1 P1 P1?")),

		newTrace("one_voucher_discards_disk", 5,
			// S0 reads the set of the foreign S4, which has a later ID for every server, and gossips it.
			drop(kindSetReply, allOf5, s4), drop(kindSetReply, s1|s2|s3, s0), restoreForeignDisk, start(s4),
			crash(crashPower, s0), start(s0), wait(recoveryTime), allow(kindSetReply, allOf5, s0), awaitStates("P1 P1 P1 P1 recovering"),
			allow(kindSetReply, allOf5, allOf5), awaitStates("P1 P1 P1 P1 P1?")),

		newTrace("serving_with_one_voucher", 5,
			// Only S0 hears the new ID from S4. The others share its epoch, and would not reveal the first disk as abandoned.
			drop(kindHeartbeat, s4, s1|s2|s3), wipe(s4), start(s4), expectStatesAfter(3*time.Second, "P1 P1 P1 P1 recovering"),
			restore(s4, 0), allow(kindHeartbeat, s4, allOf5), start(s4), awaitStates("P1 P1 P1 P1 P1")),

		newTrace("rejoined_record_below_horizon", 5,
			// S4 alone replaces P's AN, and logs a later stamp. Once its disk is discarded, it rejoins at P's record without a fence.
			wait(stampTime), vote(walletA, 0, s1|s2|s4), vote(walletB, 0, s0|s3), wait(settleTime), allowQueries(s4), resolve(s4),
			awaitStates("P1>B P1>A P1>A P1>B A2"), wait(stampTime), takeSnapshot(s4, 1),
			crash(crashPower, s4), start(s4), wait(time.Second), restore(s4, 1), start(s4), awaitStates("P1>B P1>A P1>A P1>B P1?"),
			operate(actionStartWallet, walletP), wait(10*time.Second)),

		newTrace("wiped_servers_forget_vouches", 5,
			// Each peer that heard the second ID from S4 is wiped while S4 is down.
			wipe(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?"), crash(crashProcess, s4),
			wipe(s0), start(s0), awaitStates("P1? P1 P1 P1 down"), wipe(s1), start(s1), awaitStates("P1? P1? P1 P1 down"),
			wipe(s2), start(s2), awaitStates("P1? P1? P1? P1 down"), wipe(s3), start(s3), awaitStates("P1? P1? P1? P1? down"),
			restore(s4, 0), start(s4), awaitStates("P1? P1? P1? P1? P1")),
	}
}
