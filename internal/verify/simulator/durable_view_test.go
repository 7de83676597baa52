package simulator

import (
	"testing"
	"time"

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
