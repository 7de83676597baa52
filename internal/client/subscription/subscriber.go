// Package subscription keeps a wallet's standing polls at two servers, through which it learns when to repair.
// It passes what they say to a [Scheduler]. Start with [Subscriber.Init].
package subscription

import (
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
	// maxAnswerDelay bounds what the answer to a repeated poll adds to later timeouts, since it may follow an outage.
	maxAnswerDelay = 2 * time.Second
	// pollsPerServer is how many polls a server may leave unanswered before the subscription moves.
	pollsPerServer = 2
	// After preferredServerAttempts silent servers, a subscription also tries targets and servers without a key coin,
	// since the others may all be stopped.
	preferredServerAttempts = 2
	// Each move doubles the timeout,
	// except for the first promptMoveCount while the other subscription's answers rule out an outage.
	promptMoveCount = 2
	// One in keepalivePeriod polls of each server asks for a reply. Either server reports the loss of the other,
	// so this only reveals the loss of both, or of the wallet's own path. That loss delays the repair of every coin,
	// so a large wallet has largeKeepalivePeriod, in which its servers answer alternately.
	keepalivePeriod, largeKeepalivePeriod = 10, 2
	// A wallet that awaits a notice polls again in case the subscription or every push was lost:
	// after minNoticeTimeout
	// plus noticeRoundTrips, or absentTargetTimeout if no target serves. The time doubles with each such poll.
	minNoticeTimeout, absentTargetTimeout = 300 * time.Millisecond, 2 * time.Second
	noticeRoundTrips                      = 3
	// After maxNoticeTimeouts such polls, the wallet asks a relay without a notice,
	// unless its primary states a queue of at least minQueueDelay.
	maxNoticeTimeouts, minQueueDelay = 3, time.Second
	// A subscription leaves a server that hears no quorum after minIsolationDelay, then at four times the last delay,
	// since all may be in that state.
	minIsolationDelay = time.Second
	// maxSupersededPolls bounds the earlier polls of one subscription that stay open.
	maxSupersededPolls = 8
	// maxNoticeWait bounds the wait for a target's notice from one primary, whatever queue that states,
	// and however many notices for other targets arrive.
	maxNoticeWait = 2 * wire.PollInterval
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
	// causeTimeout leaves no isolated server. The servers that one does not hear may be stopped,
	// so each move would cause the next.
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
	// pollKeyless means that the answer gave no subscription, while the wallet had no key coin on the server.
	pollKeyless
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
	// mustMove means that the next poll leaves the server: it has just recovered, or a rotation replaces it.
	mustMove bool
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

// isIsolated reports whether the server of sub hears fewer than a quorum,
// so that it learns of no recovery and sends no notice.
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
	// lateReplyDelay is twice the time from the first transmission of a poll to the latest answer, or the time of a
	// reply that arrived after its poll was superseded. It shows a queue, which retries would only lengthen.
	lateReplyDelay time.Duration
	// disruptedAt is when a poll last timed out or a restarted server asked for one.
	// Earlier polls may not have been stored.
	disruptedAt time.Duration
	// reportedPending is what the servers take the wallet to await.
	reportedPending quorum.Set
	// noticeTimeoutCount counts the polls since the last notice.
	noticeTimeoutCount uint8
	// isolationCount counts the polls in a row that have left an isolated server.
	isolationCount uint8
	rotation       rotationStep
	// isPollRequested means that a restarted server asked for the latest poll.
	isPollRequested bool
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
	if primary := &s.subscriptions[0]; primary.state&pollKeyless != 0 {
		if _, hasKey := s.rpc.ChooseKeyCoin(primary.server); hasKey {
			return true
		}
	}
	coveredStamp := min(s.subscriptions[0].coveredStamp, s.subscriptions[1].coveredStamp)
	return s.getAwaited()&^s.reportedPending != 0 || s.rpc.Engine.Ledger.GetNewestStamps().Vote > coveredStamp
}

// Update polls if the subscriptions are outdated. While a poll is in flight, its answer does so,
// unless that poll is backing off.
func (s *Subscriber) Update() {
	primary := &s.subscriptions[0]
	if s.pollTimer.IsPending() && (!primary.retryTimer.IsPending() || primary.failureCount >= pollsPerServer) &&
		s.isOutdated() {
		s.poll(causeNews)
	}
}

// HasPrimaryAnswered reports whether the latest poll has its answer. The wait for a target of FindRepairable
// then ends in a run.
func (s *Subscriber) HasPrimaryAnswered() bool { return s.subscriptions[0].isConfirmed() }

// findSubscription returns the subscription that a ballot to server can extend, or nil.
func (s *Subscriber) findSubscription(server coin.ServerIndex) *subscription {
	if s.rpc.GetRelayID(server) != 0 {
		return nil // A separate relay sees no ballot.
	}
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
