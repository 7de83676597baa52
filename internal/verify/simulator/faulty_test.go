package simulator

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/replica"
)

func TestEveryServerReportsOneServersOtherRecord(t *testing.T) {
	for name, edit := range map[string]func(*replica.State){
		"newer": flipGenerationBit,
		"rival": func(state *replica.State) { state.Record.Tag[0] ^= 1 },
	} {
		w := startWorld(t, newSituation(5, corruptCoin(s4, edit), wait(time.Minute)))
		for _, m := range w.machines[:4] {
			if status := m.process.node.GetStatus(); !status.HasConflict || status.Counters.RollbackConflicts != 1 {
				t.Errorf("%s record: S%d counts %d conflicts and HasConflict is %t, expected 1 and true", name, m.index, status.Counters.RollbackConflicts, status.HasConflict)
			}
		}
	}
}
