// Package subscription keeps a wallet's standing polls at two servers, through which it learns when to repair.
// It passes what they say to a [Scheduler]. Start with [Subscriber.Init].
package subscription

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	// Count is the number of servers that a wallet polls: a primary and a backup.
	Count = 2
	// maxPollJitter shortens each interval at random, so that wallets that started together drift apart.
	maxPollJitter = time.Second
	// hostPollInterval is short, because a host's subscription ends with its TCP connection or its server's process.
	hostPollInterval = time.Second
	// pollSlack is added to the round trip for the timeout of a poll.
	pollSlack = 100 * time.Millisecond
	// pollsPerServer is how many polls a server may leave unanswered before the subscription moves.
	pollsPerServer = 2
	// After preferredServerAttempts silent servers, a subscription also tries targets and servers without a key coin, since the others may all be stopped.
	preferredServerAttempts = 2
	// Each move doubles the timeout, except for the first promptMoveCount while the other subscription's answers rule out an outage.
	promptMoveCount = 2
	// One in keepalivePeriod polls of each server asks for a reply. Either server reports the loss of the other,
	// so this only reveals the loss of both, or of the wallet's own path.
	keepalivePeriod = 10
	// A wallet that awaits a notice polls again in case the subscription or every push was lost: after minNoticeTimeout
	// plus noticeRoundTrips, or absentTargetTimeout if no target serves. The time doubles with each such poll.
	minNoticeTimeout, absentTargetTimeout = 300 * time.Millisecond, 2 * time.Second
	noticeRoundTrips                      = 3
	// After maxNoticeTimeouts such polls, or twice as many behind a queue, the wallet asks a relay without a notice.
	maxNoticeTimeouts = 3
	// A subscription leaves a server that hears no quorum after minIsolationDelay, then at four times the last delay, since all may be in that state.
	minIsolationDelay = time.Second
	// maxSupersededPolls bounds the earlier polls of one subscription that stay open.
	maxSupersededPolls = 8
	// maxNoticeWait ends the wait for a target's notice, however many notices for other targets arrive.
	maxNoticeWait = 2 * maxNoticeTimeouts * wire.PollInterval
	// maxBackupWait bounds the wait that a backup announces.
	maxBackupWait = time.Second
	// maxIsolationCount is well beyond the longest backoff.
	maxIsolationCount = 16
)

// pollCause is the event that renews the subscriptions.
type pollCause uint8

const (
	causeNews pollCause = iota
	causeTimer
	// causeTimeout leaves no isolated server. The servers that one does not hear may be stopped, so each move would cause the next.
	causeTimeout
)

// pollState holds the flags of a subscription's latest poll.
type pollState uint8

const (
	// pollKeepalive asks for no reply. The server goes on pushing under the last poll that did.
	pollKeepalive pollState = 1 << iota
	pollAnswered
	// pollAuditDue means that the answer's stamp makes the audit due, which the next answers must confirm.
	pollAuditDue
)

// subscription is the wallet's standing poll at one server.
type subscription struct {
	// polls holds the open ones, in the order of sending. A server may push under an earlier one until it
	// receives the latest, and after a restart if it had not stored the latest.
	polls        []*rpc.Call
	retryTimer   *engine.Timer
	server       coin.ServerIndex
	failureCount uint8
	state        pollState
	// isHealing means that the server has just recovered, and needs its time for fixes.
	isHealing bool
	// cookie is that of the latest answer of server, or 0.
	cookie uint32
	// coveredStamp is the newest vote stamp that the server knows the wallet may have.
	coveredStamp replica.Stamp
	// serving is that of the server's latest notice. It is empty before the first.
	serving quorum.Set
}

// isConfirmed reports whether the server has answered the latest poll that asked for a reply.
func (sub *subscription) isConfirmed() bool { return sub.state != 0 }

// getLatestPoll returns nil before the first.
func (sub *subscription) getLatestPoll() *rpc.Call {
	if len(sub.polls) == 0 {
		return nil
	}
	return sub.polls[len(sub.polls)-1]
}

// isIsolated reports whether the server of sub hears fewer than a quorum, so that it learns of no recovery and sends no notice.
func (sub *subscription) isIsolated(size quorum.Size) bool {
	return sub.serving != 0 && sub.serving.Len() < size.Quorum()
}

// Subscriber keeps a primary and a backup subscription, through which the servers tell the wallet when to repair.
type Subscriber struct {
	rpc       *rpc.Caller
	scheduler Scheduler

	id, sequence  uint32
	subscriptions [Count]subscription
	// pollTimer is pending whenever the subscriber runs.
	pollTimer *engine.Timer
	// lateReplyDelay is how long a reply took that arrived after its poll was superseded. It shows a queue, which retries would only lengthen.
	lateReplyDelay time.Duration
	// disruptedAt is when a poll last timed out or a restarted server asked for one. Earlier polls may not have been stored.
	disruptedAt time.Duration
	// reportedPending is what the servers take the wallet to await.
	reportedPending quorum.Set
	// noticeTimeoutCount counts the polls since the last notice.
	noticeTimeoutCount uint8
	// isolationCount counts the polls in a row that have left an isolated server.
	isolationCount uint8
	// isPollRequested means that a restarted server asked for the latest poll.
	isPollRequested bool
	// hasPrimaryAnswered refers to the latest poll.
	hasPrimaryAnswered bool
}

// Init prepares s, which sends nothing before Start.
func (s *Subscriber) Init(caller *rpc.Caller, scheduler Scheduler) {
	s.rpc, s.scheduler = caller, scheduler
}

// Start sends the first poll after delay, unless the subscriber runs.
func (s *Subscriber) Start(delay time.Duration) {
	if !s.pollTimer.IsPending() {
		*s = Subscriber{rpc: s.rpc, scheduler: s.scheduler, id: uint32(s.rpc.Engine.Jitter.Uint64())}
		s.schedulePoll(delay)
	}
}

// Stop closes both subscriptions.
func (s *Subscriber) Stop() {
	s.pollTimer.Stop()
	for index := range s.subscriptions {
		sub := &s.subscriptions[index]
		sub.retryTimer.Stop()
		for _, k := range sub.polls {
			s.rpc.CloseCall(k)
		}
		*sub = subscription{}
	}
}

// schedulePoll polls after delay, unless a poll is due sooner.
func (s *Subscriber) schedulePoll(delay time.Duration) {
	if !s.pollTimer.IsPending() || s.rpc.Engine.Now()+delay < s.pollTimer.DueAt {
		s.pollTimer.Stop()
		s.pollTimer = s.rpc.Engine.StartTimer(delay, func() { s.poll(causeTimer) })
	}
}

// RequestPoll polls soon.
func (s *Subscriber) RequestPoll() { s.schedulePoll(0) }

// RenewAfterSilence polls if server is the primary, and no poll of it is in flight. While
// the wallet did not hear it, its pushes may have used up the amplification limit.
func (s *Subscriber) RenewAfterSilence(server coin.ServerIndex) {
	if primary := &s.subscriptions[0]; s.pollTimer.IsPending() && primary.isConfirmed() && primary.server == server {
		s.schedulePoll(0)
	}
}

// getAwaited returns the targets for which the wallet needs a notice.
func (s *Subscriber) getAwaited() quorum.Set { return s.scheduler.GetAwaitedTargets() }

// isOutdated reports whether a server lacks something that decides the wallet's notices.
func (s *Subscriber) isOutdated() bool {
	return s.getAwaited()&^s.reportedPending != 0 ||
		s.rpc.Engine.Ledger.GetNewestStamps().Vote > min(s.subscriptions[0].coveredStamp, s.subscriptions[1].coveredStamp)
}

// Update polls if the subscriptions are outdated. While a poll is in flight, its answer does so, unless that poll is backing off.
func (s *Subscriber) Update() {
	primary := &s.subscriptions[0]
	if s.pollTimer.IsPending() && (!primary.retryTimer.IsPending() || primary.failureCount >= pollsPerServer) && s.isOutdated() {
		s.poll(causeNews)
	}
}

// poll renews both subscriptions. A periodic poll without news is a keepalive, which a server answers only with news.
func (s *Subscriber) poll(cause pollCause) {
	s.isPollRequested, s.hasPrimaryAnswered = false, false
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
	hasNews := s.isOutdated()
	hasNews = s.choosePollServer(primary, backup, cause) || hasNews
	hasNews = s.choosePollServer(backup, primary, cause) || hasNews
	s.sequence++
	s.reportedPending = s.getAwaited()
	poll := wire.Poll{
		Subscriber: s.id, Sequence: s.sequence, Partner: backup.server,
		IsLarge: s.rpc.Engine.Ledger.CountHoldings() > wire.MaxSmallRepairCoins, Pending: s.reportedPending, Busy: s.scheduler.GetBusyTargets(),
		Handled: s.rpc.Engine.Ledger.ListHandledFor(primary.server), Stamps: s.rpc.Engine.Ledger.GetNewestStamps(),
	}
	if s.rpc.Engine.Config.IsHost {
		poll.IsLarge, poll.Stamps.Vote = true, math.MaxUint32
	}
	poll.Recent = s.rpc.Engine.Ledger.ListRecentCoins()
	isIdle := cause == causeTimer && !hasNews && poll.Pending|poll.Busy == 0 && !s.rpc.Engine.Config.IsHost &&
		(primary.state|backup.state)&pollAuditDue == 0
	// The ID spreads the replies of wallets that started together.
	phase, handled := (s.sequence+s.id)%keepalivePeriod, s.rpc.Engine.Ledger.ListHandled()
	poll.IsKeepalive = isIdle && primary.isConfirmed() && poll.Handled == handled && phase != 0
	s.hasPrimaryAnswered = poll.IsKeepalive
	s.sendPoll(primary, poll)
	poll.Partner, poll.Handled = primary.server, s.rpc.Engine.Ledger.ListHandledFor(backup.server)
	poll.IsKeepalive = isIdle && backup.isConfirmed() && poll.Handled == handled && phase != keepalivePeriod/2
	// Both servers push every recovery to a host.
	poll.IsBackup = !s.rpc.Engine.Config.IsHost
	s.sendPoll(backup, poll)
}

// choosePollServer moves sub to another server than that of other if its own does not serve or is isolated, and reports
// whether it did. It prefers a server that has a key coin, since only that proves a coin.
func (s *Subscriber) choosePollServer(sub, other *subscription, cause pollCause) bool {
	hasKey := func(server coin.ServerIndex) bool {
		_, ok := s.rpc.ChooseKeyCoin(server)
		return ok || s.rpc.Engine.Config.IsHost
	}
	isIsolated := cause != causeTimeout && sub.isIsolated(s.rpc.Engine.Size)
	if sub.getLatestPoll() != nil && !sub.isHealing && !isIsolated && s.rpc.Serving.Has(sub.server) && sub.server != other.server && hasKey(sub.server) {
		return false
	}
	candidates := s.rpc.Serving
	if isIsolated {
		candidates &^= sub.serving
		if candidates.Len() < len(s.subscriptions) {
			candidates = s.rpc.Engine.Size.All() &^ sub.serving
		}
	}
	sub.isHealing, sub.serving, sub.cookie = false, 0, 0
	if candidates.Len() < len(s.subscriptions) {
		candidates = s.rpc.Engine.Size.All()
	}
	if other.getLatestPoll() != nil || other.isConfirmed() || sub != &s.subscriptions[0] {
		candidates = candidates.Without(other.server)
	}
	if sub.failureCount >= preferredServerAttempts*pollsPerServer {
		sub.server = s.rpc.ChooseServers(candidates, 1).First()
		return true
	}
	//safeguard:replace load-wallet-subscribes-to-no-target candidates&^s.getAwaited(), candidates) => candidates)
	candidates = cmp.Or(candidates&^s.getAwaited(), candidates)
	for sub.server = s.rpc.ChooseServers(candidates, 1).First(); candidates.Len() > 1 && !hasKey(sub.server); {
		candidates = candidates.Without(sub.server)
		sub.server = s.rpc.ChooseServers(candidates, 1).First()
	}
	return true
}

func (s *Subscriber) sendPoll(sub *subscription, poll wire.Poll) {
	sub.retryTimer.Stop()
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
	timeout := s.rpc.Engine.ComputeBackoff(max(s.rpc.GetTimeout(), s.lateReplyDelay)+pollSlack, wire.PollInterval/2, doublingCount)
	sub.retryTimer = s.rpc.Engine.StartTimer(timeout, func() {
		// The count wraps within its highest backoff.
		if sub.failureCount++; sub.failureCount == 0 {
			sub.failureCount = 128
		}
		if sub.failureCount%pollsPerServer != 0 {
			s.transmitPoll(sub)
			return
		}
		s.rpc.Serving, s.disruptedAt = s.rpc.Serving.Without(sub.server), s.rpc.Engine.Now()
		s.poll(causeTimeout)
	})
}

func (s *Subscriber) handlePollReply(sub *subscription, k *rpc.Call, reply *wire.Reply) {
	if reply.Status != wire.StatusOK {
		return
	}
	s.deliverResults(k, reply.Notice)
	notice, isAnswer := reply.Notice, k == sub.getLatestPoll() && (sub.state == 0 || sub.state == pollKeepalive && !reply.Notice.IsPushed)
	if notice.NeedsPoll {
		sub.cookie = 0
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
		sub.state, sub.failureCount, s.lateReplyDelay = sub.state|pollAnswered, 0, min(s.lateReplyDelay, 2*delay)
		if dueStamp := s.rpc.Engine.Ledger.GetAuditStamp(); dueStamp != 0 && reply.Stamp >= dueStamp {
			sub.state |= pollAuditDue
		}
		sub.retryTimer.Stop()
		for _, poll := range sub.polls {
			poll.ReleaseRequest()
		}
	}
	s.noteServing(sub, k.Server, notice)
	if !isAnswer {
		s.noteHealingServers(notice.Recoveries)
	}
	isComplete := s.scheduler.ApplyRecoveries(k.Server, reply)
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
		if s.reportedPending = s.reportedPending.Without(repair.Target); s.getAwaited().Has(repair.Target) || s.getAwaited() == 0 {
			s.noticeTimeoutCount = 0
		}
		// A backup stops repeating its notice once it hears the primary again, so only a timeout reveals a lost request.
		if k.Server != s.subscriptions[0].server {
			repair.Wait = min(repair.Wait, maxBackupWait)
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

// echoCookie repeats the latest poll of sub with cookie, if that is new. Until then the server may push only a few notices.
func (s *Subscriber) echoCookie(sub *subscription, cookie uint32) {
	if cookie == 0 || cookie == sub.cookie || sub.state&pollKeepalive != 0 {
		return
	}
	poll := *sub.getLatestPoll().Request.Poll
	sub.cookie, poll.Cookie, poll.IsKeepalive = cookie, cookie, true
	echo := s.rpc.NewCall(sub.server, &wire.Request{Op: wire.OpPoll, Poll: &poll}, new(s.rpc.ChooseKey(sub.server)), nil)
	s.rpc.Transmit([]*rpc.Call{echo}, rpc.Path{})
	s.rpc.CloseCall(echo)
}

// noteServing applies the serving servers in a notice of server. Fewer than a quorum do not replace a quorum that a subscription's server hears.
func (s *Subscriber) noteServing(sub *subscription, server coin.ServerIndex, notice *wire.Notice) {
	size := s.rpc.Engine.Size
	if server == sub.server {
		sub.serving = notice.Serving.With(server) & size.All()
	}
	if notice.Serving.Len() >= size.Quorum() || max(s.subscriptions[0].serving.Len(), s.subscriptions[1].serving.Len()) < size.Quorum() {
		s.rpc.Serving = notice.Serving & size.All()
	}
}

// findServing returns the servers that serve by the word of either subscription's server.
func (s *Subscriber) findServing() quorum.Set {
	return s.subscriptions[0].serving | s.subscriptions[1].serving
}

// FindRepairable returns the servers of findServing that a run without a notice may have as its target. While they
// are too few for a repair, it omits those whose runs have recently failed.
func (s *Subscriber) FindRepairable() quorum.Set {
	servers := s.findServing()
	if servers.Len() <= s.rpc.Engine.Size.Quorum() {
		servers &^= s.scheduler.GetFailingTargets()
	}
	return servers
}

// HasPrimaryAnswered reports whether the latest poll has its answer. The wait for a target of FindRepairable
// then ends in a run.
func (s *Subscriber) HasPrimaryAnswered() bool { return s.hasPrimaryAnswered }

// noteHealingServers makes the next poll leave the servers of pushed recoveries that the wallet has not handled yet.
func (s *Subscriber) noteHealingServers(recoveries []wire.Recovery) {
	for _, recovery := range recoveries {
		for index := range s.subscriptions {
			if sub := &s.subscriptions[index]; sub.server == recovery.Server && recovery.To > s.rpc.Engine.Ledger.GetHandled(sub.server) {
				sub.isHealing = true
			}
		}
	}
}

// handlePollRequest polls for a server that lacks the subscription, unless the wallet's other server has just caused that.
func (s *Subscriber) handlePollRequest(server coin.ServerIndex, notice *wire.Notice) {
	s.disruptedAt = s.rpc.Engine.Now()
	// A server that pushes has ended any outage.
	s.subscriptions[0].failureCount, s.subscriptions[1].failureCount = 0, 0
	for _, repair := range notice.Repairs {
		s.rpc.DeclineNotice(repair.ID, server)
	}
	if latest := s.subscriptions[0].getLatestPoll(); !s.isPollRequested || s.rpc.Engine.Now()-latest.SentAt > s.rpc.GetTimeout() {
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
	s.hasPrimaryAnswered = true
	// A target that has a queue sends its notices only after all other relays have finished, since their fixes load it.
	if awaited := s.getAwaited(); awaited.Has(primary.server) && notice.QueueDelay > 0 && s.rpc.Serving.Without(backup.server)&^awaited != 0 {
		//safeguard:drop load-wallet-leaves-healing-primary
		primary.isHealing = true
		s.schedulePoll(0)
	}
	// A wallet without a key coin on any server gets no notice, and must repair to have one again. So must one
	// that a second poll does not subscribe either, because the server has no room, and one whose primary withholds notices.
	_, hasKey := s.rpc.ChooseKeyCoin(sub.server)
	expectsNoNotice := !notice.IsSubscribed && (!hasKey || s.noticeTimeoutCount > 0) ||
		s.noticeTimeoutCount >= maxNoticeTimeouts && (notice.QueueDelay < time.Second || s.noticeTimeoutCount >= 2*maxNoticeTimeouts)
	for target := range (s.getAwaited() & s.FindRepairable()).Members() {
		if expectsNoNotice || s.scheduler.GetWaitTime(target) > maxNoticeWait {
			s.reportedPending = s.reportedPending.Without(target)
			s.scheduler.StartRepairs(wire.RepairNotice{Target: target}, backup.server, 0)
		}
	}
	s.awaitNotices(notice.QueueDelay)
}

// awaitNotices schedules another poll if the wallet awaits a notice, which the server expects to send within queueDelay.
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

// findSubscription returns the subscription that a ballot to server can extend, or nil.
func (s *Subscriber) findSubscription(server coin.ServerIndex) *subscription {
	for index := range s.subscriptions {
		if sub := &s.subscriptions[index]; sub.getLatestPoll() != nil && sub.server == server {
			if keyCoin, ok := s.rpc.ChooseKeyCoin(server); ok && keyCoin == sub.getLatestPoll().GetKeyCoin() {
				return sub
			}
		}
	}
	return nil
}

// HasSubscription reports whether a ballot to server can extend a subscription.
func (s *Subscriber) HasSubscription(server coin.ServerIndex) bool {
	return s.findSubscription(server) != nil
}

// ExtendSubscription records that a ballot has made the subscription at server cover votes up to stamp.
func (s *Subscriber) ExtendSubscription(server coin.ServerIndex, stamp replica.Stamp) {
	if sub := s.findSubscription(server); sub != nil {
		sub.coveredStamp = max(sub.coveredStamp, stamp)
	}
}
