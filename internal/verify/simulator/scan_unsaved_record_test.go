package simulator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// This is an expected failure, which journal/restore-misses-coin-behind-unsaved-record.md describes.
func TestScanMissesACoinWhoseUnsavedSuccessorIsRolledBack(t *testing.T) {
	for name, test := range map[string]struct {
		size               quorum.Size
		rollback           Step
		expectedFirstState string
	}{
		"wipe of 1 of 5":    {5, wipe(s0), "A2?/1"},
		"restore of 1 of 5": {5, restore(s0, 1), "A2/1"},
		"wipe of 1 of 25":   {25, wipe(s0), "A2?/1"},
	} {
		t.Run(name, func(t *testing.T) {
			all, holders := test.size.All(), quorum.Set(1)<<getQuorum(test.size)-1
			awaitGroupStates := func(first, otherHolders, nonHolders string) Step {
				groupSize := int(test.size) / 2
				return awaitStates(first + " " + repeatState(otherHolders, groupSize) + " " + repeatState(nonHolders, groupSize))
			}
			w := startWorld(t, newTrace("unsaved_successor", test.size,
				vote(walletA, 0, holders), wait(settleTime), allow(kindQuery, holders, all), resolve(holders), awaitGroupStates("A2", "A2", "P1"),
				drop(kindQuery, holders&^s0, all), takeSnapshot(s0, 1),
				vote(walletB, 0, holders).spending(2), wait(settleTime), resolve(s0), awaitGroupStates("B3", "A2>B", "P1"),
				// S0 is the only server of the quorum that saved A2 to answer the scan.
				drop(kindWalletRequest|kindRelayed, all, holders&^s0), operate(actionStartWallet, walletA)))
			w.executeAll([]Step{operate(actionScan, walletA), awaitOutcome(walletA, "0 found")})
			if expected := "the scan of A succeeded without its saved coin {0 2}"; !errors.Is(w.err, ErrSafety) || !strings.Contains(w.err.Error(), expected) {
				t.Fatalf("the run gave %v, expected the known violation %q", w.err, expected)
			}

			// The run continues past that violation: S0 loses B3, and the servers end the round of the remaining votes.
			w.err = nil
			w.executeAll([]Step{test.rollback, start(s0), healNetwork(), awaitGroupStates(test.expectedFirstState, "A2/1", "A2?/1"), wait(30 * time.Second)})
			if w.err != nil {
				t.Fatal(w.err)
			}
			if holding, isHeld := w.getWallet(walletA).run.client.GetHolding(0); isHeld {
				t.Fatalf("A holds %+v, expected the known omission of coin 0", holding)
			}

			w.executeAll([]Step{operate(actionScan, walletA), awaitOutcome(walletA, "1 found")})
			if w.converge(); w.err != nil {
				t.Errorf("a second scan gave %v, expected it to recover coin 0", w.err)
			}
		})
	}
}
