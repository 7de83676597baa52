package simulator

import (
	"fmt"
	"math"
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func TestSecondIncarnationOfOneNumberHidesNoLostNumber(t *testing.T) {
	w := startWorld(t, newWalletTrace("equal_number",
		operate(actionRotate, walletP).onCoin(1), wait(stampTime),
		// The second machine of S0 has an empty disk, and pauses in its set read.
		failOver(s0), hold(kindSetReply, allOf5, s0), start(s0), wait(settleTime), allow(kindSetReply, allOf5, s0),
		// The first takes number 2 with a horizon above the stamp of coin 0, and P handles it.
		failBack(s0), crash(crashPower, s0), start(s0), wait(2*wire.PollInterval),
		// The second hears of that ID from one peer, and then gets its old replies.
		drop(kindSetReply, allOf5, s0), drop(kindHeartbeat, s2|s3|s4, s0), failBack(s0), start(s0), wait(2*heartbeatInterval),
		release(kindSetReply, s0), wait(settleTime)))
	if taken, handled := w.machines[0].process.view.lineage.Number, w.wallets[walletP].run.handled[0]; taken != 2 || handled != 2 {
		t.Fatalf("the second machine took number %d and P has handled %d, expected 2 and 2", taken, handled)
	}
	if w.executeAll([]Step{healNetwork(), awaitStates("P1? P1 P1 P1 P1"), awaitStates("P1 P1 P1 P1 P1")}); w.err != nil {
		t.Fatal(w.err)
	}
}

func TestVoteWithAFalseIncarnationNumberConfirmsNothingOnTheReplacement(t *testing.T) {
	for _, number := range []uint32{2, math.MaxUint32} {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			w := startWorld(t, newWalletTrace("false_number",
				Step{Action: actionFalsify, Servers: s4, Peers: allOf5, Kinds: kindWalletReply, Edit: func(pointer any, _ *serverView) {
					if reply := pointer.(*wire.Reply); reply.Op == wire.OpVote {
						reply.Incarnations = number
					}
				}},
				drop(kindPropose|kindQuery|kindTicketCheck, allOf5, allOf5), drop(kindWalletRequest, allOf5, s1|s2|s3),
				pay(walletP, walletA), awaitStates("P1>A P1 P1 P1 P1>A"), wait(settleTime),
				drop(kindWalletRequest, allOf5, s4)))
			// S4 is replaced, and A handles that while its transfer is pending.
			w.executeAll([]Step{wipe(s4), start(s4), wait(wire.PollInterval)})
			if handled := w.wallets[walletA].run.handled[4]; w.err != nil || handled != 2 {
				t.Fatalf("A has handled incarnation %d of S4 and the error is %v, expected 2 and nil", handled, w.err)
			}
			w.faulty.servers = 0
			w.executeAll([]Step{allow(kindWalletRequest, allOf5, s1|s2|s3), awaitStates("P1>A P1>A P1>A P1>A P1?"),
				wait(time.Second),
				healNetwork(), awaitStates("A2 A2 A2 A2 A2")})
			if w.err != nil {
				t.Fatal(w.err)
			}
		})
	}
}
