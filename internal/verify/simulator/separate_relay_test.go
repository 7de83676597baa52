package simulator

import (
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func TestSeparateRelayTracesReachTheirFaults(t *testing.T) {
	expectedPaths := map[string]path{
		"separate_relay_repairs_nothing":  pathFixThroughSeparateRelay,
		"killed_relay_keeps_subscription": pathLostRelayReported,
		"paused_relay_keeps_subscription": pathLostRelayReported,
		"slow_relay_stops_repair":         pathReferral,
		"lying_relay_stops_repair":        pathRelayLied,
	}
	for _, trace := range buildSeparateRelayTraces() {
		coverage := requireSuccess(t, trace).Coverage
		for _, expected := range []path{pathReferral, expectedPaths[trace.Name]} {
			if coverage[expected] == 0 {
				t.Errorf("%s did not reach the path %q", trace.Name, pathNames[expected])
			}
		}
	}
}

// countRelayPolls returns how many polls the first relays of all servers have served.
func (w *world) countRelayPolls() (count uint64) {
	for _, m := range w.machines {
		if r := m.relays[0]; r != nil {
			count += r.node.GetStatus().Polls
		}
	}
	return count
}

func TestRunningWalletMovesToANewRelayAndReturnsAfterItsRestart(t *testing.T) {
	w := startWorld(t, newWalletTrace("subscribed", wait(10*time.Second), controlRelay(actionStartRelay, allOf5)))
	if !w.runUntil(11*wire.PollInterval, func() bool { return w.countRelayPolls() > 0 }) {
		t.Fatalf("the wallet did not move within 11 polls; error: %v", w.err)
	}
	// A restart ends the session, and the wallet returns after its pause.
	w.executeAll([]Step{controlRelay(actionKillRelay, allOf5), controlRelay(actionStartRelay, allOf5)})
	if !w.runUntil(10*time.Minute, func() bool { return w.countRelayPolls() > 0 }) || w.coverage[pathReferral] != 2 {
		t.Fatalf("the wallet has had %d referrals, expected a second within 10 minutes; error: %v",
			w.coverage[pathReferral], w.err)
	}
}
