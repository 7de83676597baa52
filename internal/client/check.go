package client

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// check asks servers for their reports on ascending, distinct coins.
type check struct {
	client   *Client
	statuses []CoinStatus
	// getRoot returns the expected root of statuses[index].
	getRoot func(index int) coin.Root
	// servers shrinks as servers fail to answer, so that each costs one timeout.
	servers quorum.Set
	via     path
	// isStopped is polled before each batch.
	isStopped func() bool
	onDone    func([]CoinStatus)

	batches batchWindow
}

// newCheck returns a check of versions against the roots that the seed derives.
func (c *Client) newCheck(versions []coin.Version, isStopped func() bool, onDone func([]CoinStatus)) *check {
	k := &check{client: c, statuses: make([]CoinStatus, len(versions)), servers: c.size.All(), isStopped: isStopped, onDone: onDone}
	for index, version := range versions {
		k.statuses[index].Version = version
	}
	k.getRoot = func(index int) coin.Root {
		return coin.ComputeRoot(versions[index], c.config.Seed.DeriveTokens(versions[index], int(c.size)))
	}
	return k
}

// advance starts batches up to the window, or reports if none is left.
func (k *check) advance() {
	for k.batches.canStart(len(k.statuses)) && k.servers != 0 && !k.isStopped() {
		start, end := k.batches.start(len(k.statuses))
		k.runBatch(start, k.statuses[start:end], true)
	}
	if k.batches.activeCount == 0 {
		k.onDone(k.statuses)
	}
}

// runBatch checks statuses, which start at index start of k.statuses.
func (k *check) runBatch(start int, statuses []CoinStatus, mayRepeat bool) {
	c := k.client
	request := &wire.Request{Op: wire.OpCheck, Resolve: !k.via.useRelay, Coins: make([]coin.Version, len(statuses))}
	for index := range statuses {
		request.Coins[index] = statuses[index].Version
	}
	var set reportSet
	var replies [coin.MaxServers]*wire.Reply
	acknowledgements := new([coin.MaxServers]acknowledgement)
	e := &exchange{client: c}
	e.onReply = func(answered *call, reply *wire.Reply) {
		replies[answered.server], acknowledgements[answered.server] = reply, getAcknowledgement(reply)
		if set.add(answered.server, reply.Epoch, quorum.Report{}); set.answered.Len() == c.size.Quorum() {
			e.endWithin(2*e.timeout + 2*e.getElapsed())
		}
	}
	e.onEnd = func() {
		e.close()
		if mayRepeat && k.servers != 0 && findLargestEpoch(set.answered, &set.epochs) != set.answered && !k.isStopped() {
			k.runBatch(start, statuses, false)
			return
		}
		c.forEach(len(statuses), func(index int) {
			coinSet, status, needsRoot := set, &statuses[index], false
			for server := range set.answered.Members() {
				coinSet.reports[server] = replies[server].Reports[index]
				needsRoot = needsRoot || coinSet.reports[server].Record.Generation <= status.Generation
			}
			// The root costs 100 hashes, and cannot match a report of a later generation.
			var root coin.Root
			if needsRoot {
				root = k.getRoot(start + index)
			}
			status.acknowledgements = acknowledgements
			status.classify(c.size, &coinSet, root, c.findOwnSuccessor(status.Version))
		})
		k.servers &= set.answered
		k.batches.finish()
		k.advance()
	}
	for server := range k.servers.Members() {
		e.add(server, request)
	}
	e.start(k.via)
}

// findOwnSuccessor returns the root that this wallet's transfer of version creates, or nil if it has made none.
func (c *Client) findOwnSuccessor(version coin.Version) *coin.Root {
	next := version.Next()
	if c.ledger.intents[version] == nil && !c.ledger.isCredited(next) {
		return nil
	}
	return new(coin.ComputeRoot(next, c.config.Seed.DeriveTokens(next, int(c.size))))
}

// storeStatuses stores the spent coins that statuses show, and the servers on which the others pass or fail. It then runs then.
func (c *Client) storeStatuses(statuses []CoinStatus, then func()) {
	var entries []Entry
	var targets quorum.Set
	for index := range statuses {
		status := &statuses[index]
		if _, isHeld := c.ledger.find(status.Version); !isHeld {
			continue
		}
		failing := status.findFailingServers()
		switch status.Health {
		case HealthSpent:
			entries = append(entries, Entry{Kind: EntrySpent, Version: status.Version})
			continue
		case HealthFractured:
		default:
			// No fix helps where the coin has a vote or a later owner.
			failing &= status.findServers(ServerOlder) | status.findServers(ServerNoNumber)
		}
		confirmed, stamp := status.findConfirmedServers(&c.ledger)
		for server := range confirmed.Members() {
			c.notePassingCoin(server, status.Coin)
		}
		entries, targets = c.ledger.appendConfirmation(entries, status.Version, confirmed, stamp, failing), targets|failing
	}
	if c.repairs.isRunning {
		c.repairs.pending |= targets
	}
	c.commit(entries, then)
	c.updateSubscriptions()
}

// selectHeldCoins returns the held versions of ids, or of all coins if ids is nil.
func (c *Client) selectHeldCoins(ids []coin.ID) ([]coin.Version, error) {
	if ids == nil {
		return c.ledger.listHeldVersions(), nil
	}
	for _, id := range ids {
		if _, ok := c.ledger.holdings[id]; !ok {
			return nil, fmt.Errorf("coin %d: %w", id, ErrNotOwned)
		}
	}
	return c.ledger.listVersions(slices.Clone(ids)), nil
}

// Check asks every server about ids, or about all held coins if ids is nil. done
// receives one status per distinct coin, ascending. Coins with HealthSpent are no longer held.
func (c *Client) Check(ids []coin.ID, timeout time.Duration, done func([]CoinStatus, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	versions, err := c.selectHeldCoins(ids)
	o, k := c.startCheckOperation(versions, timeout, done)
	if err != nil {
		o.end(err)
	}
	k.onDone = func(statuses []CoinStatus) { c.storeStatuses(statuses, func() { o.end(nil) }) }
	if !o.isEnded {
		k.advance()
	}
	return o.cancel
}

// Watch is Check from public data alone. claims must name distinct coins. It stores nothing.
func (c *Client) Watch(claims []Claim, timeout time.Duration, done func([]CoinStatus, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	claims = slices.SortedFunc(slices.Values(claims), func(a, b Claim) int { return compareVersions(a.Version, b.Version) })
	claims = slices.CompactFunc(claims, func(a, b Claim) bool { return a.Coin == b.Coin })
	versions := make([]coin.Version, len(claims))
	for index, claim := range claims {
		versions[index] = claim.Version
	}
	o, k := c.startCheckOperation(versions, timeout, done)
	k.getRoot = func(index int) coin.Root { return claims[index].Root }
	k.onDone = func([]CoinStatus) { o.end(nil) }
	k.advance()
	return o.cancel
}

func (c *Client) startCheckOperation(versions []coin.Version, timeout time.Duration, done func([]CoinStatus, error)) (*operation, *check) {
	var o *operation
	k := c.newCheck(versions, func() bool { return o.isEnded }, nil)
	o = c.startOperation(timeout, func(err error) {
		statuses := slices.Clone(k.statuses)
		c.queueCallback(func() { done(statuses, err) })
	})
	return o, k
}
