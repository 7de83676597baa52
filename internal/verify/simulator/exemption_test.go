package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/wire"
)

func requireViolation(t *testing.T, w *world, description string) {
	t.Helper()
	if !errors.Is(w.err, ErrSafety) {
		t.Errorf("%s gave %v, expected %v", description, w.err, ErrSafety)
	}
}

// An unsigned entry leaves the epoch unchanged, so only the size of the set shows it.
func TestUnsyncedEntryOutsideTheEpochIsAViolation(t *testing.T) {
	w := startWorld(t, newTrace("unsynced_entry", 5, wait(time.Second)))
	p := w.machines[0].process
	set := append(slices.Clone(p.syncedView.lineage.Set), replica.Incarnation{Server: 4, ID: 1})
	if set.ComputeEpoch() != p.syncedView.epoch {
		t.Fatal("the unsigned entry changed the epoch")
	}
	w.checker.observePeerMessage(p, 1, wire.EncodePeerMessage(&wire.SetReply{Exchange: wire.Exchange{Epoch: p.syncedView.epoch}, Set: set}))
	requireViolation(t, w, "a set reply with an unsynced entry")
}

func TestFaultyServerExcusesOnlyAClosedRoundOfAnUnknownCoin(t *testing.T) {
	const unknownCoin coin.ID = 999
	w := startWorld(t, newTrace("unknown_coin", 5, corruptCoin(s4, flipRoundBit)))
	view, report := w.machines[0].process.syncedView, quorum.Report{Round: 1}
	if w.checker.checkReportIsSynced(0, view, unknownCoin, &report); w.err != nil {
		t.Fatalf("a closed round gave %v, expected nil", w.err)
	}
	report.HasVote, report.Vote = true, coin.Tag{1}
	w.checker.checkReportIsSynced(0, view, unknownCoin, &report)
	requireViolation(t, w, "a vote for a mint that nobody signed")
}

func TestFaultyServerExcusesOnlyAnAlertThatNamesIt(t *testing.T) {
	w := startWorld(t, newSituation(5, corruptCoin(s4, flipGenerationBit), wait(time.Minute)))
	count := w.machines[0].process.node.GetStatus().Counters.RollbackConflicts
	if w.checkNoConflictWasReported(); w.err != nil || count == 0 {
		t.Fatalf("%d alerts about the faulty S4 gave %v, expected an alert and nil", count, w.err)
	}
	w.faulty.everFaulty = s3
	w.checkNoConflictWasReported()
	requireViolation(t, w, "an alert about S4 beside the faulty S3")
}

func TestReplyIsNotExcusedByAServingStateAfterItsRelease(t *testing.T) {
	w := startWorld(t, newTrace("stale_reply", 5, wait(time.Second)))
	p := w.machines[4].process
	served := p.syncedView
	w.executeAll([]Step{failOver(s4), start(s4), wait(4 * heartbeatInterval), drop(kindSetReply, allOf5, s4), failBack(s4), start(s4), wait(4 * heartbeatInterval)})
	if w.err != nil || !served.isServing || p.syncedView.isServing {
		t.Fatalf("S4 served: %t, serves: %t, error %v; expected a recovery after its service", served.isServing, p.syncedView.isServing, w.err)
	}
	frame := make([]byte, channel.ReplyOverhead)
	w.checker.observeReplyFrame(p, frame)
	w.checker.beginReply(frame)
	w.checker.observeReply(walletA, 4, &wire.Request{Op: wire.OpCheck}, &wire.Reply{Op: wire.OpCheck, Status: wire.StatusOK, Epoch: served.epoch})
	requireViolation(t, w, "a reply long after the start of a recovery")
}

func TestStaleProcessThatStoresTheRivalIsAViolation(t *testing.T) {
	w := startWorldBeforeStaleVote(t)
	if w.executeAll([]Step{vote(walletA, 0, s4), wait(settleTime)}); w.err != nil {
		t.Fatal(w.err)
	}
	w.machines[4].process.call(func(p *process) {
		voted := p.store.Get(0)
		number, _ := voted.GetVoteNumber()
		p.store.Put(0, replica.State{Report: quorum.Report{Record: getVotedRecord(&voted.Report), HasNumber: true},
			Number: number})
		p.RequestFlush()
	})
	w.runFor(settleTime)
	requireViolation(t, w, "the rival record on the stale process")
}

// Later log positions in heartbeats start a recovery, which writes nothing until its set read ends.
func TestCheckerSeesARecoveryThatHasWrittenNothing(t *testing.T) {
	w := startWorld(t, newTrace("voted", 5, takeSnapshot(s4, 1), vote(walletA, 0, s0|s4), wait(2*heartbeatInterval), drop(kindSetReply, allOf5, s4)))
	m := w.machines[4]
	m.returnToImage(m.snapshots[1])
	w.executeAll([]Step{start(s4), wait(4 * heartbeatInterval)})
	if phase := m.process.node.GetStatus().Phase; w.err != nil || phase == server.PhaseServing || m.process.syncedView.isServing {
		t.Errorf("phase is %v, the synced view serves: %t, error %v; expected a recovery in both", phase, m.process.syncedView.isServing, w.err)
	}
}
