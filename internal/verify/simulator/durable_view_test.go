package simulator

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestMessageOfAnEarlierEpochIsNotExcusedOnceItsSyncIsReleased(t *testing.T) {
	w := startWorld(t, newTrace("stale_heartbeat", 5, vote(walletB, 0, s4).onCoin(unmintedCoin), wait(time.Second)))
	p := w.machines[4].process
	served := p.syncedView
	// An ID from another machine of S4 starts a recovery in the paused process, which gets no reply to its set read.
	w.executeAll([]Step{failOver(s4), start(s4), wait(4 * heartbeatInterval), drop(kindSetReply, allOf5, s4), failBack(s4), start(s4), wait(4 * heartbeatInterval)})
	if w.err != nil || !served.isServing || p.syncedView.isServing || p.syncedView.epoch == served.epoch {
		t.Fatalf("S4 serves: %t, epoch %x after %x, error %v; expected a recovery in a later epoch", p.syncedView.isServing, p.syncedView.epoch, served.epoch, w.err)
	}
	if w.checker.observePeerMessage(p, 0, wire.EncodePeerMessage(&wire.Heartbeat{Epoch: served.epoch, Serving: true})); w.err == nil {
		t.Error("a serving heartbeat of the earlier epoch was accepted, expected a violation")
	}
}

// A vouch for an own ID starts a recovery without a change of epoch.
func TestMessageIsJudgedByTheServingStateThatItsSyncCovered(t *testing.T) {
	serving, recovering := &serverView{epoch: 7, isServing: true}, &serverView{epoch: 7}
	if selectDurableView(recovering, []*serverView{serving, recovering}, 7) != serving {
		t.Error("the recovering state was selected, expected the serving state of the same sync")
	}
	if selectDurableView(recovering, []*serverView{recovering}, 7) != recovering {
		t.Error("a released state was selected, expected the recovering state")
	}
}

func TestRestartedCatchUpDistrustsOnlyLaterSyncsAndOtherEpochs(t *testing.T) {
	const epoch = 1
	for name, test := range map[string]struct {
		comparedEpoch quorum.Epoch
		releasedCount int
		replyID       uint64
		isDiscarded   bool
	}{
		"same sync": {epoch, 0, 1, false}, "earlier sync": {epoch, 1, 1, true}, "other epoch": {epoch + 1, 0, 1, true},
		"request after the restart": {epoch, 0, 2, true},
	} {
		compared, restarted := &serverView{epoch: test.comparedEpoch, requestIDs: []uint64{1}}, &serverView{epoch: epoch, requestIDs: []uint64{2}}
		compared.isDiscarded[1], restarted.isDiscarded[0], restarted.isDiscarded[1] = true, true, true
		p := process{syncedView: restarted, syncedViews: []*serverView{compared, restarted}, releasedCount: test.releasedCount}
		if actual := p.selectReplyView(wire.Exchange{ID: test.replyID, Epoch: epoch}).isDiscarded; actual[0] != test.isDiscarded || !actual[1] {
			t.Errorf("%s: the compared and the uncompared coin are discarded: %v, expected %t and true", name, actual[:2], test.isDiscarded)
		}
	}
}
