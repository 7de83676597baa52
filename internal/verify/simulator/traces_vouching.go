package simulator

import (
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// falsifyServing makes server answer each set read as if it served.
func falsifyServing(server quorum.Set) Step {
	return Step{Action: actionFalsify, Servers: server, Peers: allOf9, Kinds: kindSetReply, Edit: func(pointer any, _ *serverView) {
		pointer.(*wire.SetReply).Serving = true
	}}
}

func buildVouchingTraces() []Schedule {
	return []Schedule{
		newTrace("foreign_disk_trusted", 5,
			restoreForeign(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?")),

		newTrace("foreign_disks_vouch_for_each_other", 9,
			crash(crashPower, s0), start(s0), wait(time.Second),
			// S7 and S8 vouch for another ID of every server. Until S0 answers, they may be the last holders of those IDs.
			crash(crashPower, allOf9), restoreForeign(s7|s8), start(allOf9&^(s0|s1)),
			expectStatesAfter(time.Second, "down down recovering recovering recovering recovering recovering recovering recovering"),
			start(s0), awaitStates("P1 down P1 P1 P1 P1 P1 P1? P1?")),

		newTrace("cloned_disks_take_coin", 9,
			// The clones have their witnesses. Were they kept, their record would spread once every server is fenced.
			restoreClone(s7|s8), start(s7|s8), wait(time.Second), allowQueries(allOf9), crash(crashPower, allOf9), start(allOf9),
			expectStatesAfter(5*time.Second, "P1 P1 P1 P1 P1 P1 P1 P1? P1?")),

		newTrace("faulty_server_vouches_for_foreign_disk", 9,
			// S7 completes the serving quorum of S8, and vouches for the IDs of the copy that both disks ran in.
			falsifyServing(s7), drop(kindSetReply, allOf9, s7), drop(kindSetReply, s0|s1|s2, s8), restoreForeign(s7|s8), start(s7|s8),
			expectStatesAfter(time.Second, "P1 P1 P1 P1 P1 P1 P1 recovering recovering"),
			allow(kindSetReply, s0, s8), awaitStates("P1 P1 P1 P1 P1 P1 P1 recovering P1?")),

		newTrace("faulty_server_vouches_after_power_loss", 9,
			crash(crashPower, s0), start(s0), wait(time.Second),
			falsifyServing(s7), drop(kindSetReply, allOf9, s7), crash(crashPower, allOf9), restoreForeign(s7|s8), start(allOf9),
			awaitStates("P1 P1 P1 P1 P1 P1 P1 recovering P1?")),

		newTrace("serving_with_one_voucher", 5,
			// Only S0 hears the new ID from S4. The others share its epoch, and would not reveal the first disk as abandoned.
			drop(kindHeartbeat, s4, s1|s2|s3), wipe(s4), start(s4), expectStatesAfter(3*time.Second, "P1 P1 P1 P1 recovering"),
			restore(s4, 0), allow(kindHeartbeat, s4, allOf5), start(s4), awaitStates("P1 P1 P1 P1 P1")),

		newTrace("wiped_servers_forget_vouches", 5,
			// Each peer that heard the second ID from S4 is wiped while S4 is down.
			wipe(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?"), crash(crashProcess, s4),
			wipe(s0), start(s0), awaitStates("P1? P1 P1 P1 down"), wipe(s1), start(s1), awaitStates("P1? P1? P1 P1 down"),
			wipe(s2), start(s2), awaitStates("P1? P1? P1? P1 down"), wipe(s3), start(s3), awaitStates("P1? P1? P1? P1? down"),
			restore(s4, 0), start(s4), awaitStates("P1? P1? P1? P1? P1")),
	}
}
