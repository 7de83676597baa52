package group

import (
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// The model has one coin for each vote stamp, and the stamp at which the server last stored its AN.
func TestSweepCoversEveryLostRepair(t *testing.T) {
	const stampCount = 400
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var state sweepState
		var storedAt []replica.Stamp
		for now := range replica.Stamp(stampCount) {
			storedAt = append(storedAt, now)
			if random.IntN(8) > 0 {
				continue
			}
			// Most horizons are recent, so that many finished sweeps accumulate.
			horizon := now - min(now, replica.Stamp(random.IntN([]int{3, 3, 3, 3, 3, 3, 3, 3, 3, 60}[random.IntN(10)])))
			state.beginSweep(horizon)
			for vote, stamp := range storedAt {
				if isSwept := replica.Stamp(vote) >= state.Horizon; isSwept {
					storedAt[vote] = now
				} else if stamp >= horizon {
					t.Fatalf("seed %d: horizon %d loses the AN of stamp %d, but the sweep starts at %d, above its vote %d",
						seed, horizon, stamp, state.Horizon, vote)
				}
			}
			state.finishSweep(now + 1)
		}
	}
}

func TestHorizonAfterAFinishedSweepRepeatsNothing(t *testing.T) {
	var state sweepState
	state.beginSweep(10)
	state.finishSweep(21)
	state.beginSweep(21)
	if state.Horizon != 21 {
		t.Errorf("the second sweep starts at %d, expected 21", state.Horizon)
	}
}

func TestStateOfAnotherVersionOrSizeIsRefused(t *testing.T) {
	config := Config{Client: engine.Config{Fleet: &engine.Fleet{Size: coin.MaxServers}}}
	g, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	valid := g.encodeState()
	for _, config.State = range [][]byte{valid[:len(valid)-1], append([]byte{stateVersion + 1}, valid[1:]...)} {
		if _, err := New(config); err == nil || !strings.Contains(err.Error(), "repair state") {
			t.Errorf("a state of %d bytes and version %d gave the error %v", len(config.State), config.State[0], err)
		}
	}
}
