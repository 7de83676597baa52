package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// Ballots that fit one datagram, without and with a token path or mint signature.
	datagramBallots      = 8
	datagramLargeBallots = 5
	// maxDatagramsPerServer is how many datagrams a pass sends to one server before it uses TCP.
	maxDatagramsPerServer = 4

	// minFastQuorumWait is how long a pass with a quorum of replies waits for a fast quorum.
	minFastQuorumWait = 25 * time.Millisecond
	// firstPassTimeout is added to the first pass's timeout. A lost ballot rarely
	// delays a save, and an early retransmission doubles the load of a busy fleet.
	firstPassTimeout = 300 * time.Millisecond
	// maxBallotTimeout limits the doubling of a pass's timeout, so that payments resume soon after an outage.
	maxBallotTimeout = 2 * time.Second
	minPassDelay     = 10 * time.Millisecond
	maxPassDelay     = time.Second
	// A coin's repair waits until the servers have probably confirmed its transfer: confirmDelay plus confirmRoundTrips round trips after the save.
	confirmDelay      = 100 * time.Millisecond
	confirmRoundTrips = 2
)

// transfer drives some intents to their outcomes in passes. A pass sends each
// server the ballots it needs. The first pass is the fast path; later ones also
// ask the servers to collect each other's attestations, which confirms a
// certificate or ends a dead round. After the last outcome, one more pass gives
// the new AN to servers that answered but could not vote.
type transfer struct {
	client  *Client
	intents []*intent
	items   []transferItem
	// sequence, if not nil, starts the next transfer when this one has its outcomes and every
	// serving server has answered, or when a later pass ends. Without the wait for all servers,
	// the backlog of the slowest would grow until its ballots are dropped.
	sequence *transferSequence
	// isInWindow means that the transferQueue counts this transfer as active.
	isInWindow bool

	undecidedCount int
	passCount      int
	// pass is the current exchange; previousPass still accepts late replies.
	pass, previousPass *exchange
	// passAnswered holds the servers that answered the current pass before the last outcome, and answered those that ever did.
	passAnswered, answered quorum.Set
	isFinalPass, isStalled bool
	decidedAt              time.Duration
	backoffTimer           *timer
}

func (t *transfer) start() {
	c := t.client
	c.deliveringCount++
	if t.isAbandoned() {
		t.finish()
		return
	}
	t.items, t.undecidedCount = make([]transferItem, len(t.intents)), len(t.intents)
	c.forEach(len(t.items), func(index int) { c.initializeItem(&t.items[index], t.intents[index]) })
	t.runPass()
}

// isAbandoned reports whether neither an operation nor background work waits for t.
func (t *transfer) isAbandoned() bool {
	return !t.client.isStarted && !slices.ContainsFunc(t.intents, func(pending *intent) bool {
		return slices.ContainsFunc(pending.waiters, func(w transferWaiter) bool { return !w.isEnded() })
	})
}

func (t *transfer) startSuccessor() {
	if sequence := t.sequence; sequence != nil {
		t.sequence = nil
		sequence.activeCount--
		sequence.startWaiting()
	}
}

// skipBackoff starts the next pass now if t is waiting for it.
func (t *transfer) skipBackoff() {
	if t.backoffTimer.isPending() {
		t.backoffTimer.stop()
		t.runPass()
	}
}

func (t *transfer) runPass() {
	c := t.client
	t.previousPass.close()
	t.isFinalPass = t.undecidedCount == 0
	resolve := !t.isFinalPass && t.passAnswered.Len() >= c.size.Quorum()
	pass := &exchange{client: c, onEnd: t.endPass, maxTimeout: maxBallotTimeout}
	pass.onReply = func(k *call, reply *wire.Reply) { t.handleReply(pass, k, reply) }
	if t.isFinalPass {
		pass.maxSendCount = 1
	}
	// The second pass adds no load to the servers that were too slow for the first.
	servers := c.size.All()
	if resolve && t.passCount == 1 {
		servers = t.answered
	}
	for server := range servers.Members() {
		t.addRequests(pass, server, resolve)
	}
	// A retransmission reaches only the silent servers of this pass. Without a quorum,
	// the next pass must ask those that were recovering or left out.
	pass.endsAtTimeout = func() bool {
		if t.undecidedCount > 0 && t.passAnswered.Len() < c.size.Quorum() {
			t.markStalled()
		}
		hasOthersToAsk := servers != c.size.All() || pass.replied.Len() >= c.size.Quorum()
		return t.undecidedCount > 0 && t.passAnswered.Len() < c.size.Quorum() && hasOthersToAsk
	}
	if t.passCount == 0 {
		pass.timeout += firstPassTimeout
	}
	t.previousPass, t.pass, t.passAnswered = t.pass, pass, 0
	t.passCount++
	if len(pass.calls) == 0 {
		t.finish()
		return
	}
	if !t.isFinalPass {
		pass.fastRetransmitCount = max(len(pass.calls)/3, 1)
	}
	pass.start(path{})
}

// addRequests adds the ballots for server to pass, split into datagrams if they are few.
func (t *transfer) addRequests(pass *exchange, server coin.ServerIndex, resolve bool) {
	var versions []coin.Version
	var ballots []wire.Ballot
	requestSize := datagramBallots
	for index := range t.items {
		item := &t.items[index]
		if !item.needsBallot(server) {
			continue
		}
		if versions == nil {
			versions, ballots = make([]coin.Version, 0, len(t.items)-index), make([]wire.Ballot, 0, len(t.items)-index)
		}
		ballot := item.buildBallot(server)
		if ballot.TokenPath != nil || ballot.MintSignature != nil {
			requestSize = datagramLargeBallots
		}
		versions, ballots = append(versions, item.intent.entry.Version), append(ballots, ballot)
	}
	if len(ballots) > requestSize*maxDatagramsPerServer {
		requestSize = len(ballots)
	}
	var handledSum uint32
	if len(ballots) > 0 && t.client.findSubscription(server) != nil {
		for _, number := range t.client.ledger.handled {
			handledSum += number
		}
	}
	for start := 0; start < len(ballots); start += requestSize {
		end := min(start+requestSize, len(ballots))
		pass.add(server, &wire.Request{Op: wire.OpVote, Resolve: resolve, HandledSum: handledSum, Coins: versions[start:end], Ballots: ballots[start:end]})
	}
}

func (t *transfer) handleReply(pass *exchange, k *call, reply *wire.Reply) {
	c := t.client
	var entries []Entry
	var decided []*transferItem
	t.answered = t.answered.With(k.server)
	c.skipHarmlessRecoveries(k.server, reply.Incarnations)
	if reply.CoveredStamp != 0 {
		if s := c.findSubscription(k.server); s != nil {
			s.coveredStamp = max(s.coveredStamp, reply.CoveredStamp)
		}
	}
	itemIndex := 0
	for index, version := range k.request.Coins {
		for t.items[itemIndex].intent.entry.Version != version {
			itemIndex++
		}
		item := &t.items[itemIndex]
		item.addReport(k.server, reply, reply.Reports[index])
		if item.outcome != OutcomePending {
			continue
		}
		if item.outcome = item.decide(c.size); item.outcome != OutcomePending {
			entries, decided = t.appendOutcome(entries, item), append(decided, item)
		}
	}
	if len(decided) > 0 {
		t.undecidedCount -= len(decided)
		c.commit(entries, func() {
			for _, item := range decided {
				reportOutcome(item.intent, item.getReportedOutcome())
			}
		})
		if t.undecidedCount == 0 {
			t.decidedAt = c.now()
			t.clearStalled()
			t.deliverToSlowServers()
			t.sequence.adjustWindow(c.getSlowStreams() != 0)
			c.transfers.release(t)
		}
	}
	if t.undecidedCount == 0 && c.serving&^t.answered == 0 {
		t.startSuccessor()
	}
	if pass == t.pass && t.undecidedCount > 0 && !t.passAnswered.Has(k.server) {
		if t.passAnswered = t.passAnswered.With(k.server); t.passAnswered.Len() == c.size.Quorum() {
			t.clearStalled()
			pass.cancelFastRetransmit()
			pass.endWithin(max(2*pass.getElapsed(), minFastQuorumWait<<min(t.passCount-1, 7)))
		}
	}
}

// deliverToSlowServers lets the current pass retransmit once more after the last outcome.
func (t *transfer) deliverToSlowServers() {
	t.pass.graceTimer.stop()
	t.pass.cancelFastRetransmit()
	t.pass.maxSendCount, t.pass.maxTimeout = min(t.pass.maxSendCount, t.pass.sendCount+1), t.pass.timeout
	t.pass.retryWithin(t.pass.timeout)
	t.skipBackoff()
}

func (t *transfer) appendOutcome(entries []Entry, item *transferItem) []Entry {
	spent, reference := item.intent.entry.Version, item.intent.entry.Reference
	if item.outcome == OutcomeSaved {
		if t.client.ledger.isCredited(spent.Next()) {
			item.outcome = OutcomeAlreadyReceived
			return append(entries, Entry{Kind: EntryRejected, Version: spent, Reference: reference})
		}
		saved := Entry{Kind: EntrySaved, Version: spent.Next(), Memo: item.record.Tag.GetMemo(), Reference: reference}
		t.setConfirmation(&saved, item)
		t.client.excludeCoin(spent.Coin)
		if item.isAdopted() {
			saved.Kind = EntryAdopted
		}
		return append(entries, saved)
	}
	entries = append(entries, Entry{Kind: EntryRejected, Version: spent, Reference: reference})
	if _, isHeld := t.client.ledger.find(spent); isHeld && item.outcome == OutcomeTaken {
		entries = append(entries, Entry{Kind: EntrySpent, Version: spent})
	}
	return entries
}

// setConfirmation gives entry the servers that have not stored the new AN since their latest handled recovery, and the others' newest stamp.
func (t *transfer) setConfirmation(entry *Entry, item *transferItem) {
	entry.UnconfirmedServers = t.client.size.All()
	for server := range item.answered.Members() {
		if ack := item.acknowledgements[server]; item.hasDelivered(server) && t.client.ledger.isCurrent(server, ack) {
			entry.UnconfirmedServers, entry.Stamp = entry.UnconfirmedServers.Without(server), max(entry.Stamp, uint32(ack.stamp))
		}
	}
}

func (t *transfer) endPass() {
	c := t.client
	c.transfers.release(t)
	if t.passCount >= 2 {
		t.startSuccessor()
	}
	switch {
	case t.isFinalPass || t.undecidedCount > 0 && t.isAbandoned():
		t.finish()
	case t.undecidedCount == 0 || t.passCount == 1:
		t.runPass()
	default:
		t.backoffTimer = c.startTimer(c.computeBackoff(minPassDelay, maxPassDelay, t.passCount-2), t.runPass)
	}
}

// finish stores which servers still lack each saved coin, and leaves them to repair.
func (t *transfer) finish() {
	c := t.client
	t.pass.close()
	t.previousPass.close()
	for _, pending := range t.intents {
		pending.transfer = nil
	}
	t.clearStalled()
	var entries []Entry
	var savedCoins []coin.ID
	var allUnconfirmed quorum.Set
	for index := range t.items {
		if item := &t.items[index]; item.outcome == OutcomeSaved {
			entry := Entry{Kind: EntryUnconfirmed, Version: item.intent.entry.Version.Next()}
			t.setConfirmation(&entry, item)
			previous := c.ledger.unconfirmedServers[entry.Version.Coin]
			if entry.UnconfirmedServers &= previous; entry.UnconfirmedServers != previous {
				entries = append(entries, entry)
			}
			savedCoins, allUnconfirmed = append(savedCoins, entry.Version.Coin), allUnconfirmed|entry.UnconfirmedServers
		}
	}
	c.commit(entries, nil)
	t.items, t.pass, t.previousPass = nil, nil, nil
	c.serving &^= allUnconfirmed &^ t.answered
	if delay := t.decidedAt + confirmDelay + confirmRoundTrips*c.roundTrip.estimator.GetSmoothed() - c.now(); allUnconfirmed != 0 && delay > 0 {
		c.startTimer(delay, func() { c.includeCoins(savedCoins) })
	} else {
		c.includeCoins(savedCoins)
	}
	t.startSuccessor()
	c.transfers.release(t)
	c.deliveringCount--
	c.notifyIdleWaiters()
}
