package subscription

import (
	"cmp"
	"time"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func (s *Subscriber) handlePollReply(sub *subscription, k *rpc.Call, reply *wire.Reply) {
	switch {
	case reply == nil:
		s.LeaveRelay()
		return
	case reply.Status != wire.StatusOK:
		return
	case reply.Notice.Referral != nil:
		s.handleReferral(sub, k, reply)
		return
	case reply.Notice.IsPartnerRelayLost && reply.Notice.Sequence == s.sequence:
		// The tickets of a push are used first, since a poll would void them.
		defer s.LeaveRelay()
	}
	s.deliverResults(k, reply.Notice)
	notice := reply.Notice
	//safeguard:replace push-answers-no-poll && !notice.IsPushed =>
	isAnswer := k == sub.getLatestPoll() && sub.state&pollAnswered == 0 && !notice.IsPushed
	if notice.NeedsPoll {
		sub.cookie = 0
		if !notice.IsPushed {
			// A target that the wallet leaves now spends no time on a new subscription.
			s.noteHealingServers(notice.Recoveries, 0)
		}
		s.handlePollRequest(k.Server, notice)
		return
	}
	delay := s.rpc.Engine.Now() - k.SentAt
	if k != sub.getLatestPoll() && !k.IsReleased() && !notice.IsPushed {
		s.lateReplyDelay = delay
	}
	if isAnswer {
		s.echoCookie(sub, notice.Cookie)
		s.endBackoff(sub)
		sub.state, sub.failureCount = sub.state|pollAnswered, 0
		s.lateReplyDelay = min(2*delay, max(s.lateReplyDelay, maxAnswerDelay))
		if dueStamp := s.rpc.Engine.Ledger.GetAuditStamp(); dueStamp != 0 && reply.Stamp >= dueStamp {
			sub.state |= pollAuditDue
		}
		sub.retryTimer.Stop()
		for _, poll := range sub.polls {
			poll.ReleaseRequest()
		}
	}
	s.noteServing(sub, k.Server, notice)
	// The answer to the first poll also has the recoveries of long ago. A target that answers states its own queue.
	if !isAnswer {
		s.noteHealingServers(notice.Recoveries, 0)
	} else if s.sequence > 1 {
		s.noteHealingServers(notice.Recoveries, quorum.Set(0).With(k.Server))
	}
	isComplete := s.scheduler.ApplyRecoveries(k.Server, k.IsForRelay(), reply)
	if notice.IsSubscribed && notice.Sequence == s.sequence {
		// The server has queued the wallet for the recoveries that it reported.
		for _, recovery := range notice.Recoveries {
			s.reportedPending |= s.getAwaited() & quorum.Set(0).With(recovery.Server)
		}
	}
	if !isComplete {
		// A primary whose every answer is incomplete must not prevent a repair without a notice.
		if isAnswer {
			s.handlePollAnswer(sub, notice)
		}
		s.poll(causeNews)
		return
	}
	for _, repair := range notice.Repairs {
		// A poll to check on the backup's repair would only load the lagging primary.
		if notice.IsClaimed && !s.getAwaited().Has(repair.Target) {
			s.rpc.DeclineNotice(repair.ID, k.Server)
			continue
		}
		s.reportedPending = s.reportedPending.Without(repair.Target)
		if s.getAwaited().Has(repair.Target) || s.getAwaited() == 0 {
			s.noticeTimeoutCount = 0
		}
		// A backup stops repeating its notice once it hears the primary again,
		// so only a timeout reveals a lost request.
		if k.Server != s.subscriptions[0].server {
			repair.Wait = min(repair.Wait, maxBackupWait)
		}
		if s.isOverdue(sub) {
			repair.Tickets = nil
		}
		s.scheduler.StartRepairs(repair, k.Server, k.SentAt)
	}
	if isAnswer {
		s.handlePollAnswer(sub, notice)
		s.scheduler.HandleStamp(k.Server, reply.Stamp)
	} else if len(notice.Repairs) > 0 && s.pollTimer.IsPending() && s.getAwaited() != 0 {
		// The amplification limit may have ended the notices for the other targets.
		s.schedulePoll(absentTargetTimeout)
	}
	s.Update()
}

// deliverResults passes on the targets' replies in notice, which poll k has drawn.
func (s *Subscriber) deliverResults(k *rpc.Call, notice *wire.Notice) {
	if notice.IsPushed {
		return
	}
	// The load that a result states is older than that of notice.
	load, busy := s.rpc.Load, s.scheduler.GetBusyTargets()
	for _, result := range notice.Results {
		if busy.Has(result.Target) {
			s.rpc.HandleEnvelope(wire.Envelope{Server: result.Target, Frame: result.Frame})
		}
	}
	s.rpc.Load = load
	subscribed := quorum.Set(0).With(s.subscriptions[0].server).With(s.subscriptions[1].server)
	s.scheduler.HandleAnswer(k.Server, notice.Held, subscribed, k.SentAt)
}

// handlePollRequest polls for a server that lacks the subscription,
// unless the wallet's other server has just caused that.
func (s *Subscriber) handlePollRequest(server coin.ServerIndex, notice *wire.Notice) {
	s.disruptedAt = s.rpc.Engine.Now()
	// A server that pushes has ended any outage.
	s.subscriptions[0].failureCount, s.subscriptions[1].failureCount = 0, 0
	for _, repair := range notice.Repairs {
		s.rpc.DeclineNotice(repair.ID, server)
	}
	if latest := s.subscriptions[0].getLatestPoll(); !s.isPollRequested ||
		s.rpc.Engine.Now()-latest.SentAt > s.rpc.GetTimeout() {
		s.rpc.Serving = notice.Serving & s.rpc.Engine.Size.All()
		s.scheduler.ProbeRelays()
		s.poll(causeNews)
		s.isPollRequested = true
	}
}

// handlePollAnswer moves a subscription whose server is lost, and bounds the wait for the awaited notices.
func (s *Subscriber) handlePollAnswer(sub *subscription, notice *wire.Notice) {
	primary, backup := &s.subscriptions[0], &s.subscriptions[1]
	if sub.isIsolated(s.rpc.Engine.Size) {
		s.schedulePoll(s.rpc.Engine.ComputeBackoff(minIsolationDelay, wire.PollInterval, 2*int(s.isolationCount)))
	} else if s.rpc.Serving.Len() > 1 && (!s.rpc.Serving.Has(primary.server) || !s.rpc.Serving.Has(backup.server)) {
		s.schedulePoll(0)
	}
	if sub != primary {
		// Nothing repeats a keepalive, so the primary may not know that the wallet awaits a notice.
		//safeguard:false backup-answer-starts-polls-of-primary
		if primary.state == pollKeepalive {
			s.awaitNotices(0)
		}
		return
	}
	if s.rpc.Engine.Config.IsHost {
		s.schedulePoll(hostPollInterval)
	}
	// A target that has a queue sends its notices only after all other relays have finished,
	// since their fixes load it.
	if awaited := s.getAwaited(); awaited.Has(primary.server) && notice.QueueDelay > 0 &&
		s.rpc.Serving.Without(backup.server)&^awaited != 0 {
		//safeguard:drop load-wallet-leaves-healing-primary
		primary.mustMove = true
		s.schedulePoll(0)
	}
	// A wallet without a key coin on any server gets no notice, and must repair to have one again. So must one
	// that a second poll does not subscribe either, because the server has no room,
	// and one whose primary withholds notices without a queue.
	_, hasKey := s.rpc.ChooseKeyCoin(sub.server)
	if !notice.IsSubscribed && !hasKey {
		primary.state |= pollKeyless
	}
	isUnsubscribed := !notice.IsSubscribed && (!hasKey || s.noticeTimeoutCount > 0)
	isQueued := notice.IsSubscribed && notice.QueueDelay >= minQueueDelay
	for target := range (s.getAwaited() & s.FindRepairable()).Members() {
		isOverdue := s.scheduler.GetWaitTime(target) > maxNoticeWait
		switch {
		case isQueued && !isOverdue:
		case isQueued && !s.scheduler.HasWaitingCaller():
			s.rotation = cmp.Or(s.rotation, rotationSwap)
		case isUnsubscribed || isOverdue || s.noticeTimeoutCount >= maxNoticeTimeouts:
			s.reportedPending = s.reportedPending.Without(target)
			s.scheduler.StartRepairs(wire.RepairNotice{Target: target}, backup.server, 0)
		default:
		}
	}
	s.awaitNotices(notice.QueueDelay)
}

// awaitNotices schedules another poll if the wallet awaits a notice,
// which the server expects to send within queueDelay.
func (s *Subscriber) awaitNotices(queueDelay time.Duration) {
	if s.pollTimer.IsPending() && s.getAwaited() != 0 {
		timeout := minNoticeTimeout + noticeRoundTrips*s.rpc.GetTimeout() + 2*queueDelay
		if s.getAwaited()&s.findServing() == 0 {
			timeout = absentTargetTimeout
		}
		s.schedulePoll(s.rpc.Engine.ComputeBackoff(timeout, wire.PollInterval, int(s.noticeTimeoutCount)))
		s.noticeTimeoutCount = min(s.noticeTimeoutCount+1, 8)
	}
}
