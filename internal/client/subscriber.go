package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	// maxPollJitter shortens each interval at random, so that wallets that started together drift apart.
	maxPollJitter = 2 * time.Second
	// maxFirstPollDelay spreads the first polls of wallets that start at once.
	maxFirstPollDelay = 8 * time.Second
	// pollSlack is added to the round trip for the timeout of a poll.
	pollSlack = 100 * time.Millisecond
	// pollsPerServer is how many polls a server may leave unanswered before the subscription moves.
	pollsPerServer = 2
	// One in keepalivePeriod polls of the backup asks for a reply, so that the Host does not take UDP to be blocked.
	keepalivePeriod = 3
	// A wallet that awaits a grant polls again in case the subscription or every push was lost: after minGrantTimeout
	// plus grantRoundTrips, or absentTargetTimeout if no target serves. The time doubles with each such poll.
	minGrantTimeout, absentTargetTimeout = 300 * time.Millisecond, 2 * time.Second
	grantRoundTrips                      = 3
	// After grantTimeoutsPerServer such polls, the primary and the backup change roles.
	grantTimeoutsPerServer = 3
	// maxSupersededPolls bounds the earlier polls of one subscription that stay open.
	maxSupersededPolls = 8
)

// subscription is the wallet's standing poll at one server.
type subscription struct {
	server coin.ServerIndex
	// current is the latest poll. A server may push under one of superseded until it receives
	// current, and after a restart if it had not stored current. They are in the order of sending.
	current      *call
	superseded   []*call
	retryTimer   *timer
	failureCount uint8
	// isConfirmed means that the server has answered the latest poll that asked for a reply.
	isConfirmed bool
	// coveredStamp is the newest vote stamp that the server knows the wallet may have.
	coveredStamp replica.Stamp
}

// subscriber keeps a primary and a backup subscription, through which the servers tell the wallet when to repair.
type subscriber struct {
	id, sequence  uint32
	subscriptions [2]subscription
	// pollTimer is pending whenever the subscriber runs.
	pollTimer *timer
	pollAt    time.Duration
	// reportedPending and isStallReported are what the servers take the wallet to await.
	reportedPending quorum.Set
	isStallReported bool
	// grantTimeoutCount counts the polls since the last grant.
	grantTimeoutCount uint8
}

// startSubscriber sends the first poll after delay, unless the subscriber runs.
func (c *Client) startSubscriber(delay time.Duration) {
	if s := &c.subscriber; !s.pollTimer.isPending() {
		*s = subscriber{id: uint32(c.jitter.Uint64())}
		c.schedulePoll(delay)
	}
}

func (c *Client) stopSubscriber() {
	c.subscriber.pollTimer.stop()
	for index := range c.subscriber.subscriptions {
		s := &c.subscriber.subscriptions[index]
		s.retryTimer.stop()
		c.closeCall(s.current)
		for _, k := range s.superseded {
			c.closeCall(k)
		}
		*s = subscription{}
	}
}

// schedulePoll polls after delay, unless a poll is due sooner.
func (c *Client) schedulePoll(delay time.Duration) {
	if s := &c.subscriber; !s.pollTimer.isPending() || c.now()+delay < s.pollAt {
		s.pollTimer.stop()
		s.pollTimer, s.pollAt = c.startTimer(delay, func() { c.poll(true) }), c.now()+delay
	}
}

// isOutdated reports whether a server lacks something that decides the wallet's grants.
func (c *Client) isOutdated() bool {
	s := &c.subscriber
	return c.repairs.getAwaited()&^s.reportedPending != 0 || len(c.transfers.stalled) > 0 && !s.isStallReported ||
		c.ledger.newestStamps.Vote > min(s.subscriptions[0].coveredStamp, s.subscriptions[1].coveredStamp)
}

// updateSubscriptions polls if the subscriptions are outdated. While a poll is in flight, its answer does so.
func (c *Client) updateSubscriptions() {
	s := &c.subscriber
	if s.pollTimer.isPending() && !s.subscriptions[0].retryTimer.isPending() && c.isOutdated() {
		c.poll(false)
	}
}

// poll renews both subscriptions. A periodic poll that has no news needs no reply from the backup.
func (c *Client) poll(isPeriodic bool) {
	s := &c.subscriber
	s.pollTimer.stop()
	c.schedulePoll(wire.PollInterval - c.drawDuration(maxPollJitter))
	if len(c.ledger.holdings) == 0 {
		return
	}
	primary, backup := &s.subscriptions[0], &s.subscriptions[1]
	hasNews := c.isOutdated()
	if isPeriodic && s.grantTimeoutCount == grantTimeoutsPerServer && backup.current != nil {
		// The primary may be unable to reach a target that the backup reaches.
		primary.server, backup.server, hasNews = backup.server, primary.server, true
	}
	hasNews = c.choosePollServer(primary, backup) || hasNews
	hasNews = c.choosePollServer(backup, primary) || hasNews
	s.sequence++
	s.reportedPending, s.isStallReported = c.repairs.getAwaited(), len(c.transfers.stalled) > 0
	poll := wire.Poll{
		Subscriber: s.id, Sequence: s.sequence, Partner: backup.server, IsStalled: s.isStallReported,
		IsLarge: len(c.ledger.holdings) > wire.MinGrantCoins, Pending: s.reportedPending, Busy: c.repairs.busy,
		Handled: c.ledger.handled, Stamps: c.ledger.newestStamps,
	}
	c.sendPoll(primary, poll)
	poll.Partner = primary.server
	poll.IsBackup, poll.IsKeepalive = true, isPeriodic && !hasNews && backup.isConfirmed && s.reportedPending == 0 && s.sequence%keepalivePeriod != 0
	c.sendPoll(backup, poll)
}

// choosePollServer moves s to another server than that of other if its own does not serve, and reports
// whether it did. It prefers a server that has a key coin, since only that proves a coin.
func (c *Client) choosePollServer(s, other *subscription) bool {
	hasKey := func(server coin.ServerIndex) bool {
		_, ok := c.chooseKeyCoin(server)
		return ok
	}
	if s.current != nil && c.serving.Has(s.server) && s.server != other.server && hasKey(s.server) {
		return false
	}
	candidates := c.serving
	if candidates.Len() < len(c.subscriber.subscriptions) {
		candidates = c.size.All()
	}
	if other.current != nil || other.isConfirmed || s != &c.subscriber.subscriptions[0] {
		candidates = candidates.Without(other.server)
	}
	for s.server = c.chooseServers(candidates, 1).First(); candidates.Len() > 1 && !hasKey(s.server); {
		candidates = candidates.Without(s.server)
		s.server = c.chooseServers(candidates, 1).First()
	}
	return true
}

func (c *Client) sendPoll(s *subscription, poll wire.Poll) {
	s.retryTimer.stop()
	c.supersedePoll(s)
	s.coveredStamp, s.isConfirmed = poll.Stamps.Vote, poll.IsKeepalive
	s.current = c.newCall(s.server, &wire.Request{Op: wire.OpPoll, Poll: &poll}, new(c.chooseKey(s.server)), func(k *call, reply *wire.Reply) { c.handlePollReply(s, k, reply) })
	c.transmitPoll(s)
}

// supersedePoll keeps the current poll of s open, and closes those whose successor a server has had time to store.
func (c *Client) supersedePoll(s *subscription) {
	if s.current == nil {
		return
	}
	s.superseded = append(s.superseded, s.current)
	for len(s.superseded) > maxSupersededPolls || len(s.superseded) > 1 && c.now()-s.superseded[1].sentAt > wire.MaxJournalLag {
		c.closeCall(s.superseded[0])
		s.superseded = slices.Delete(s.superseded, 0, 1)
	}
}

func (c *Client) transmitPoll(s *subscription) {
	c.transmit([]*call{s.current}, path{})
	if s.isConfirmed {
		s.current.releaseRequest()
		return
	}
	timeout := c.computeBackoff(c.roundTrip.getTimeout()+pollSlack, wire.PollInterval/2, int(s.failureCount)/pollsPerServer)
	s.retryTimer = c.startTimer(timeout, func() {
		// The count wraps within its highest backoff.
		if s.failureCount++; s.failureCount == 0 {
			s.failureCount = 128
		}
		if s.failureCount%pollsPerServer != 0 {
			c.transmitPoll(s)
			return
		}
		c.serving = c.serving.Without(s.server)
		c.poll(false)
	})
}

func (c *Client) handlePollReply(s *subscription, k *call, reply *wire.Reply) {
	if reply.Status != wire.StatusOK {
		return
	}
	notice, isAnswer := reply.Notice, k == s.current && !s.isConfirmed
	if notice.NeedsPoll {
		c.handlePollRequest(k.server, notice)
		return
	}
	// A poll that was delayed may have missed the return of a quorum.
	hasQuorumReturned := isAnswer && (s.failureCount > 0 || len(notice.Recoveries) > 0) && notice.Serving.Len() >= c.size.Quorum()
	if isAnswer {
		s.isConfirmed, s.failureCount = true, 0
		s.retryTimer.stop()
		for _, superseded := range s.superseded {
			superseded.releaseRequest()
		}
		k.releaseRequest()
	}
	c.serving = notice.Serving & c.size.All()
	isComplete := c.applyRecoveries(notice.Recoveries)
	if notice.IsSubscribed && notice.Sequence == c.subscriber.sequence {
		// The server has queued the wallet for the recoveries that it reported.
		for _, recovery := range notice.Recoveries {
			c.subscriber.reportedPending |= c.repairs.pending & quorum.Set(0).With(recovery.Server)
		}
	}
	if !isComplete {
		c.poll(false)
		return
	}
	if hasQuorumReturned || len(notice.Grants) > 0 {
		c.resumeStalledTransfers()
	}
	for _, grant := range notice.Grants {
		c.subscriber.grantTimeoutCount = 0
		c.handleGrant(grant, k.server)
	}
	if isAnswer {
		c.handlePollAnswer(s, notice)
		c.auditIfDue(reply.Stamp)
	}
	c.updateSubscriptions()
}

// handlePollRequest polls for a restarted server, unless the wallet's other server has just caused that.
func (c *Client) handlePollRequest(server coin.ServerIndex, notice *wire.Notice) {
	for _, grant := range notice.Grants {
		c.declineGrant(grant.ID, server)
	}
	if latest := c.subscriber.subscriptions[0].current; c.now()-latest.sentAt > c.roundTrip.getTimeout() {
		c.serving = notice.Serving & c.size.All()
		c.resumeStalledTransfers()
		c.poll(false)
	}
}

// handlePollAnswer moves a subscription whose server is lost, and bounds the wait for the awaited grants.
func (c *Client) handlePollAnswer(s *subscription, notice *wire.Notice) {
	primary, backup := &c.subscriber.subscriptions[0], &c.subscriber.subscriptions[1]
	if c.serving.Len() > 1 && (!c.serving.Has(primary.server) || !c.serving.Has(backup.server)) {
		c.schedulePoll(0)
	}
	if s != primary {
		return
	}
	// A wallet without a key coin on any server gets no grant, and must repair to have one again.
	if _, hasKey := c.chooseKeyCoin(s.server); !notice.IsSubscribed && !hasKey {
		for target := range (c.repairs.getAwaited() & c.serving).Members() {
			c.handleGrant(wire.Grant{Target: target, CoinLimit: wire.MinGrantCoins, Issuers: c.serving, RelayDelay: relayTimeout}, s.server)
		}
	}
	c.awaitGrants(notice.QueueDelay)
}

// awaitGrants schedules another poll if the wallet awaits a grant, which the server expects to send within queueDelay.
func (c *Client) awaitGrants(queueDelay time.Duration) {
	if s := &c.subscriber; s.pollTimer.isPending() && c.repairs.getAwaited() != 0 {
		timeout := minGrantTimeout + grantRoundTrips*c.roundTrip.getTimeout() + 2*queueDelay
		if c.repairs.getAwaited()&c.serving == 0 {
			timeout = absentTargetTimeout
		}
		c.schedulePoll(c.computeBackoff(timeout, wire.PollInterval, int(s.grantTimeoutCount)))
		s.grantTimeoutCount = min(s.grantTimeoutCount+1, 8)
	}
}

// findSubscription returns the subscription that a ballot to server can extend, or nil.
func (c *Client) findSubscription(server coin.ServerIndex) *subscription {
	for index := range c.subscriber.subscriptions {
		if s := &c.subscriber.subscriptions[index]; s.current != nil && s.server == server {
			if keyCoin, ok := c.chooseKeyCoin(server); ok && keyCoin == s.current.getLatest().keyCoin {
				return s
			}
		}
	}
	return nil
}
