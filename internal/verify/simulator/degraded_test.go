package simulator

import (
	"testing"
	"time"
)

// requireSavedWithin stops 11 of 25 servers on links with degradedRoundTrip. Once one payment has shown that to the
// others, and before they miss a heartbeat, it runs steps. A's payment must then be saved within roundTripCount round trips.
func requireSavedWithin(t *testing.T, roundTripCount float64, steps ...Step) {
	t.Helper()
	w := startWorld(t, newSituation(25,
		Step{Action: actionDelay, Kinds: allKinds, Servers: allOf25, Peers: allOf25, Duration: degradedRoundTrip / 2},
		crash(crashProcess, selectServers(0, 11)), pay(walletP, walletB).onCoin(1), awaitOutcome(walletB, "saved"),
		wait(heartbeatInterval)))
	if count := w.machines[24].process.node.GetStatus().ServingPeers.Len(); count != 24 {
		t.Fatalf("S24 counts %d serving peers, expected all 24", count)
	}
	w.executeAll(append(steps, pay(walletP, walletA)))
	if !w.runUntil(time.Duration(roundTripCount*float64(degradedRoundTrip)), func() bool { return w.wallets[walletA].outcome == "saved" }) {
		t.Errorf("the payment is not saved after %v round trips; states: %s; error: %v", roundTripCount, w.describeFleet(0), w.err)
	}
}

const degradedRoundTrip = 80 * time.Millisecond

func TestPaymentOnFourteenServersTakesThreeRoundTrips(t *testing.T) { requireSavedWithin(t, 3.2) }

func TestQueryThatOvertakesABallotIsRepeated(t *testing.T) {
	requireSavedWithin(t, 4.3, Step{Action: actionDelay, Kinds: kindWalletRequest, Servers: allOf25, Peers: s0 << 24,
		Duration: degradedRoundTrip + settleTime})
}

func TestServerLearnsAMissedTransferFromABareQuorum(t *testing.T) {
	requireSuccess(t, newTrace("bare_quorum", 5,
		crash(crashProcess, s0), vote(walletA, 0, allOf5&^s0), wait(settleTime), allowQueries(allOf5), resolve(allOf5&^s0), awaitStates("down A2 A2 A2 A2"),
		crash(crashProcess, s3|s4), start(s0), allow(kindDiff, allOf5, allOf5), awaitStates("A2? A2 A2 down down")))
}
