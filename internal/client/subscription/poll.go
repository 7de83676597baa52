package subscription

import (
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// poll renews both subscriptions. A periodic poll without news is a keepalive, which a server answers only with news.
func (s *Subscriber) poll(cause pollCause) {
	s.isPollRequested = false
	s.pollTimer.Stop()
	s.schedulePoll(wire.PollInterval - s.rpc.Engine.DrawDuration(maxPollJitter))
	if s.rpc.Engine.Ledger.CountHoldings() == 0 && !s.rpc.Engine.Config.IsHost {
		return
	}
	primary, backup := &s.subscriptions[0], &s.subscriptions[1]
	if size := s.rpc.Engine.Size; primary.isIsolated(size) || backup.isIsolated(size) {
		if cause != causeTimeout {
			s.isolationCount = min(s.isolationCount+1, maxIsolationCount)
		}
	} else if primary.serving != 0 && backup.serving != 0 {
		s.isolationCount = 0
	}
	hasNews := s.isOutdated() || s.isOverdue(primary) || s.isOverdue(backup)
	hasNews = s.advanceRotation() || hasNews
	hasNews = s.choosePollServer(primary, backup, cause) || hasNews
	hasNews = s.choosePollServer(backup, primary, cause) || hasNews
	hasNews = s.rpc.ExpireRelay(primary.server, cause == causeTimer && s.needsServerNotice()) || hasNews
	s.sequence++
	s.reportedPending = s.getAwaited()
	poll := wire.Poll{
		Subscriber: s.id, Sequence: s.sequence, Partner: backup.server,
		IsLarge: s.rpc.Engine.Ledger.CountHoldings() > wire.MaxSmallRepairCoins, Pending: s.reportedPending,
		Busy:    s.scheduler.GetBusyTargets(),
		Handled: s.rpc.Engine.Ledger.ListHandledFor(primary.server), Stamps: s.rpc.Engine.Ledger.GetNewestStamps(),
	}
	if s.rpc.Engine.Config.IsHost {
		poll.IsLarge, poll.Stamps.Vote = true, math.MaxUint32
	}
	if s.rpc.GetRelayID(primary.server) != 0 {
		poll.Handled = s.rpc.Engine.Ledger.ListHandledForRelay()
	}
	poll.Recent = s.rpc.Engine.Ledger.ListRecentCoins()
	isIdle := cause == causeTimer && !hasNews && poll.Pending|poll.Busy == 0 && !s.rpc.Engine.Config.IsHost &&
		(primary.state|backup.state)&pollAuditDue == 0
	period := uint32(keepalivePeriod)
	if poll.IsLarge {
		period = largeKeepalivePeriod
	}
	// The ID spreads the replies of wallets that started together.
	phase, handled := (s.sequence+s.id)%period, s.rpc.Engine.Ledger.ListHandled()
	poll.IsKeepalive = isIdle && primary.isConfirmed() && poll.Handled == handled && phase != 0
	poll.AcceptsReferral = s.acceptsReferral()
	s.sendPoll(primary, poll)
	poll.AcceptsReferral, poll.PartnerRelay = false, s.rpc.GetRelayID(primary.server)
	poll.Partner, poll.Handled = primary.server, s.rpc.Engine.Ledger.ListHandledFor(backup.server)
	poll.IsKeepalive = isIdle && backup.isConfirmed() && poll.Handled == handled && phase != period/2
	// Both servers push every recovery to a host.
	poll.IsBackup = !s.rpc.Engine.Config.IsHost
	s.sendPoll(backup, poll)
}

// isOverdue reports whether the process has missed a poll of sub by so much that
// tickets may have expired in its socket, as after a pause.
func (s *Subscriber) isOverdue(sub *subscription) bool {
	latest := sub.getLatestPoll()
	return latest != nil && s.rpc.Engine.Now()-latest.SentAt > ticket.TTL-time.Second
}

func (s *Subscriber) sendPoll(sub *subscription, poll wire.Poll) {
	sub.retryTimer.Stop()
	if s.isOverdue(sub) {
		for _, earlier := range sub.polls {
			s.rpc.CloseCall(earlier)
		}
		sub.polls, sub.state = nil, 0
	}
	//safeguard:false keepalive-closes-no-earlier-poll
	if sub.state&pollKeepalive != 0 {
		s.rpc.CloseCall(sub.getLatestPoll())
		sub.polls = slices.Delete(sub.polls, len(sub.polls)-1, len(sub.polls))
	}
	s.closeOldPolls(sub)
	sub.coveredStamp, sub.state, poll.Cookie = poll.Stamps.Vote, 0, sub.cookie
	if poll.IsKeepalive {
		sub.state = pollKeepalive
	}
	onReply := func(k *rpc.Call, reply *wire.Reply) { s.handlePollReply(sub, k, reply) }
	request := &wire.Request{Op: wire.OpPoll, Poll: &poll}
	sub.polls = append(sub.polls, s.rpc.NewCall(sub.server, request, new(s.rpc.ChooseKey(sub.server)), onReply))
	s.transmitPoll(sub)
}

// closeOldPolls closes the polls of sub whose successor a server has received and had time to store.
func (s *Subscriber) closeOldPolls(sub *subscription) {
	closePoll := func(index int) {
		s.rpc.CloseCall(sub.polls[index])
		sub.polls = slices.Delete(sub.polls, index, index+1)
	}
	for len(sub.polls) > 1 && sub.polls[1].IsReleased() &&
		s.rpc.Engine.Now()-max(sub.polls[1].SentAt, s.disruptedAt) > wire.MaxJournalLag {
		closePoll(0)
	}
	// During an outage, only the oldest poll has reached a server.
	if len(sub.polls) > maxSupersededPolls {
		closePoll(1)
	}
}

func (s *Subscriber) transmitPoll(sub *subscription) {
	s.rpc.Transmit([]*rpc.Call{sub.getLatestPoll()}, rpc.Path{UseStream: s.rpc.Engine.Config.IsHost})
	if sub.isConfirmed() {
		sub.getLatestPoll().ReleaseRequest()
		return
	}
	doublingCount := int(sub.failureCount) / pollsPerServer
	if min(s.subscriptions[0].failureCount, s.subscriptions[1].failureCount) == 0 {
		doublingCount = max(doublingCount-promptMoveCount, 0)
	}
	timeout := s.rpc.Engine.ComputeBackoff(max(s.rpc.GetTimeout(), s.lateReplyDelay)+pollSlack, wire.PollInterval/2,
		doublingCount)
	sub.retryTimer = s.rpc.Engine.StartTimer(timeout, func() {
		// The count wraps within its highest backoff.
		sub.failureCount++
		if sub.failureCount == 0 {
			sub.failureCount = 128
		}
		if sub.failureCount%pollsPerServer != 0 {
			s.transmitPoll(sub)
			return
		}
		if sub == &s.subscriptions[0] && s.LeaveRelay() {
			return
		}
		s.rpc.Serving, s.disruptedAt = s.rpc.Serving.Without(sub.server), s.rpc.Engine.Now()
		s.poll(causeTimeout)
	})
}

// endBackoff precedes the answer for answered. If both subscriptions were backing off, an outage has ended,
// so the other one starts its timeouts again.
func (s *Subscriber) endBackoff(answered *subscription) {
	for index := range s.subscriptions {
		other := &s.subscriptions[index]
		if other != answered && min(answered.failureCount, other.failureCount) >= pollsPerServer {
			answered.failureCount, other.failureCount = 0, 0
			other.retryTimer.Stop()
			s.transmitPoll(other)
		}
	}
}

// echoCookie repeats the latest poll of sub with cookie, if that is new.
// Until then the server may push only a few notices.
func (s *Subscriber) echoCookie(sub *subscription, cookie uint32) {
	if cookie == 0 || cookie == sub.cookie || sub.state&pollKeepalive != 0 {
		return
	}
	poll := *sub.getLatestPoll().Request.Poll
	sub.cookie, poll.Cookie, poll.IsKeepalive = cookie, cookie, true
	request := &wire.Request{Op: wire.OpPoll, Poll: &poll}
	echo := s.rpc.NewCall(sub.server, request, new(s.rpc.ChooseKey(sub.server)), nil)
	s.rpc.Transmit([]*rpc.Call{echo}, rpc.Path{})
	s.rpc.CloseCall(echo)
}
