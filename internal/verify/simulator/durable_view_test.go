package simulator

import (
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
)

func TestRestartedCatchUpDistrustsOnlyLaterSyncsAndOtherEpochs(t *testing.T) {
	const epoch = 1
	for name, test := range map[string]struct {
		comparedEpoch quorum.Epoch
		releasedCount int
		isDiscarded   bool
	}{"same sync": {epoch, 0, false}, "earlier sync": {epoch, 1, true}, "other epoch": {epoch + 1, 0, true}} {
		compared, restarted := &serverView{epoch: test.comparedEpoch}, &serverView{epoch: epoch}
		compared.isDiscarded[1], restarted.isDiscarded[0], restarted.isDiscarded[1] = true, true, true
		p := process{syncedView: restarted, syncedViews: []*serverView{compared, restarted}, releasedCount: test.releasedCount}
		if actual := p.selectDurableView(epoch).isDiscarded; actual[0] != test.isDiscarded || !actual[1] {
			t.Errorf("%s: the compared and the uncompared coin are discarded: %v, expected %t and true", name, actual[:2], test.isDiscarded)
		}
	}
}
