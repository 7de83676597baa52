package server

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/server/scan"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// PrepareCall implements frontend.Writer.
func (w *writer) PrepareCall(c *step.Call) {
	if c.Request.Op == wire.OpScan {
		w.scans.Evaluate(c)
	} else {
		w.transfers.EvaluateBallots(c)
	}
}

// ServeCalls implements frontend.Writer.
func (w *writer) ServeCalls(calls []*step.Call) {
	ids := make([]coin.ID, 0, 64)
	for _, c := range calls {
		for _, version := range c.Request.Coins {
			ids = append(ids, version.Coin)
		}
	}
	w.store.PrefetchVotes(ids)
	s := w.beginStep()
	defer w.endStep(s)
	for _, c := range calls {
		switch {
		case !w.members.IsServing():
			c.Reply.Status = wire.StatusRecovering
			w.members.AnswerCall(s, c)
		case c.Request.Op == wire.OpScan:
			scan.Finish(c, w.members.GetEpoch())
			w.members.AnswerCall(s, c)
		default:
			w.transfers.ServeVote(s, c)
		}
	}
}

// InstallFix implements frontend.Writer.
func (w *writer) InstallFix(results []replica.Result, fix *repair.Fix, start, end, requestCount int) ([]replica.Result, *membership.View, time.Duration) {
	s := w.beginStep()
	defer w.endStep(s)
	progress := w.getProgress()
	if !progress.AcceptsFixes || fix.FindApprovedEnd(start, end, w.members.Size) > progress.ComparedEnd {
		return results, nil, 0
	}
	results, outcome := fix.Apply(results, start, end, w.store, w.members.Size, w.members.GetEpoch(), s.Now)
	//safeguard:drop early-fix-raises-no-rollback-alert
	w.catchUp.CountFixedGenerations(outcome.GenerationIncrease)
	w.expiredTicketCount += uint64(requestCount * outcome.ExpiredTicketCount)
	if w.observer.TicketAge != nil && outcome.TicketAge != 0 {
		w.observer.TicketAge(outcome.TicketAge)
	}
	position := w.store.Position()
	for offset, result := range results[len(results)-(end-start):] {
		w.fixResults[result]++
		if result == replica.ResultPass && w.observer.Install != nil {
			w.observer.Install(fix.GetVersion(start+offset), position)
		}
	}
	return results, w.members.GetShared().GetView(), s.Now
}

// HandleStateMessages implements frontend.Writer.
func (w *writer) HandleStateMessages(from coin.ServerIndex, messages []wire.PeerMessage) {
	if len(messages) == 0 {
		return
	}
	for _, message := range messages {
		w.transfers.PrefetchMessage(message)
	}
	s := w.beginStep()
	for _, message := range messages {
		w.handleMessage(s, from, message)
	}
	w.endStep(s)
	// Hashing a block takes tens of microseconds, so comparisons take the lock for one block at a time.
	for _, message := range messages {
		switch message := message.(type) {
		case *wire.Compare:
			w.reporter.AnswerCompare(from, message)
		case *wire.CompareReply:
			w.catchUp.HandleReply(from, message)
		}
	}
}

func (w *writer) handleMessage(s *step.Step, from coin.ServerIndex, message wire.PeerMessage) {
	switch message := message.(type) {
	case *wire.Heartbeat:
		if hasBegunRecovery := w.members.HandleHeartbeat(s, from, message); hasBegunRecovery {
			w.resetComponents()
		}
	case *wire.SetRead:
		w.members.AnswerSetRead(s, from, message)
	case *wire.SetReply:
		if isComplete := w.members.HandleSetReply(s, from, message); isComplete {
			w.beginCatchUp(s)
		}
	case *wire.MigrationStatus:
		w.migration.HandleStatus(s, from, message)
	default:
		// These messages would show or change the votes of an earlier release.
		//safeguard:true migrating-server-answers-no-query
		if !w.migration.IsRunning() {
			w.handleCoinMessage(s, from, message)
		}
	}
}

func (w *writer) handleCoinMessage(s *step.Step, from coin.ServerIndex, message wire.PeerMessage) {
	switch message := message.(type) {
	case *wire.Diff:
		w.antiEntropy.AnswerDiff(s, from, message)
	case *wire.DiffReply:
		w.antiEntropy.HandleDiffReply(s, from, message)
	default:
		w.transfers.HandleMessage(s, from, message)
	}
}
