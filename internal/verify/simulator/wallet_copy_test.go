package simulator

import (
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
)

func TestScanFindsACoinThatIsSavedOnlyAsVotes(t *testing.T) {
	const voters quorum.Set = 1<<19 - 1
	for expected, restarted := range map[string]quorum.Set{"1 found": voters >> 1, "no quorum": allOf25 &^ (1<<7 - 1)} {
		requireSuccess(t, newSituation(25,
			crash(crashProcess, allOf25&^voters), drop(kindPropose|kindQuery|kindDiff|kindClose, allOf25, allOf25),
			pay(walletP, walletA), awaitOutcome(walletA, "saved"), awaitStates(repeatState("P1>A", 19)+" "+repeatState("down", 6)),
			crash(crashProcess, voters), start(restarted), operate(actionOpenBackup, walletA), wait(recoveryTime), allow(kindQuery, allOf25, allOf25),
			operate(actionScan, walletA), awaitOutcome(walletA, expected)))
	}
}
