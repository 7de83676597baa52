// Package check asks the servers for their reports on coins, and classifies each coin from them.
package check

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
	"example.com/lodestone/internal/wire"
)

// Check asks servers for their reports on ascending, distinct coins.
type Check struct {
	caller   *rpc.Caller
	statuses []CoinStatus
	// getRoot returns the expected root of statuses[index].
	getRoot func(index int) coin.Root
	// getSeed returns the seed of the owner of statuses[index]. It is nil in a check without secrets.
	getSeed func(index int) *coin.Seed
	// hasMemo reports whether memo is the stored one of statuses[index].
	hasMemo func(index int, memo coin.Memo) bool
	// Servers shrinks as servers fail to answer, so that each costs one timeout.
	// Those in dropped are asked again by a batch that would otherwise lack a quorum.
	Servers, dropped quorum.Set
	Via              rpc.Path
	// TrustsMemos identifies a held coin's record by its stored memo where the servers agree, without deriving the root.
	TrustsMemos bool
	// VerifiesNumbers compares the checksums of the servers' ANs, which costs 50 hashes for each unspent coin.
	VerifiesNumbers bool
	// DelaysRepairs ends a batch at a timeout if it has a quorum, or a server has said that it does not serve.
	// Otherwise one lost reply would hold the repairs on all servers, with doubling timeouts in the second case.
	DelaysRepairs bool
	// LateBudget is nil for a background check, which does not wait for a late server beyond its grace period.
	LateBudget *LateBudget
	// OnLaterOwner, which may be nil, receives the later records and votes that the servers show of each spent or undecided coin.
	OnLaterOwner func(coin.Version, coin.Label)
	// isWatching means that the check changes no holding.
	isWatching bool
	// isStopped is polled before each batch.
	isStopped func() bool
	onDone    func([]CoinStatus)

	batches batchWindow
}

// New returns a check of versions against the roots that the seed derives.
func New(c *rpc.Caller, versions []coin.Version, isStopped func() bool, onDone func([]CoinStatus)) *Check {
	k := &Check{caller: c, statuses: make([]CoinStatus, len(versions)), Servers: c.Engine.Size.All(), isStopped: isStopped, onDone: onDone}
	for index, version := range versions {
		k.statuses[index].Version = version
	}
	k.getSeed = func(int) *coin.Seed { return &c.Engine.Config.Seed }
	k.getRoot = func(index int) coin.Root {
		return coin.ComputeRoot(versions[index], k.getSeed(index).DeriveTokens(versions[index], int(c.Engine.Size)))
	}
	k.hasMemo = func(index int, memo coin.Memo) bool {
		return c.Engine.Ledger.IsHeld(versions[index]) && memo == c.Engine.Ledger.GetMemo(versions[index].Coin)
	}
	return k
}

// Advance starts batches up to the window, or reports if none is left.
func (k *Check) Advance() {
	k.startBatches()
	if len(k.batches.open) == 0 {
		k.onDone(k.statuses)
		return
	}
	// An earlier batch has given up on the servers that these await.
	for _, b := range slices.Clone(k.batches.open) {
		if k.batches.awaitsOnlySilentServers(b) && b.FindUnanswered()&k.Servers == 0 {
			b.End()
		}
	}
}

func (k *Check) startBatches() {
	for k.batches.canStart(len(k.statuses)) && k.Servers != 0 && !k.isStopped() {
		start, end := k.batches.start(len(k.statuses))
		k.runBatch(start, k.statuses[start:end], true)
	}
}

// EndBatches classifies the active batches from the replies that they have, as the end of their grace periods would.
// isStopped must already return true. If a batch was active, onDone runs.
func (k *Check) EndBatches() {
	for _, b := range slices.Clone(k.batches.open) {
		b.End()
	}
}

// runBatch checks statuses, which start at index start of k.statuses.
func (k *Check) runBatch(start int, statuses []CoinStatus, mayRepeat bool) {
	c := k.caller
	request := &wire.Request{Op: wire.OpCheck, Resolve: !k.Via.UseRelay, Coins: make([]coin.Version, len(statuses))}
	for index := range statuses {
		request.Coins[index] = statuses[index].Version
	}
	request.NeedsChecksums = k.getSeed != nil &&
		(k.VerifiesNumbers || c.SuspectsNumbers || slices.ContainsFunc(request.Coins, c.Engine.Ledger.IsStoredSuspect))
	var replies [coin.MaxServers]*wire.Reply
	acknowledgements := new([coin.MaxServers]ledger.Acknowledgement)
	b := &batch{Exchange: rpc.Exchange{Caller: c}}
	e, set := &b.Exchange, &b.set
	k.batches.open = append(k.batches.open, b)
	wait := lateWait{batch: e, asked: k.Servers, set: set, budget: k.LateBudget}
	e.OnReply = func(answered *rpc.Call, reply *wire.Reply) {
		replies[answered.Server], acknowledgements[answered.Server] = reply, answered.Baseline.GetAcknowledgement(reply)
		if set.Add(answered.Server, reply.Epoch, quorum.Report{}); set.Answered.Len() == c.Engine.Size.Quorum() {
			wait.start(2*e.Timeout + 2*e.GetElapsed())
		}
		k.batches.noteReply(answered)
		if !k.batches.awaitsOnlySilentServers(b) {
			return
		}
		if b.FindUnanswered()&k.Servers == 0 {
			e.End()
		} else {
			k.startBatches()
		}
	}
	if k.DelaysRepairs {
		e.EndsAtTimeout = func() bool {
			return set.Answered.Len() >= c.Engine.Size.Quorum() || e.Replied != set.Answered
		}
	}
	e.OnEnd = func() {
		e.Close()
		wait.stop()
		k.batches.open = slices.DeleteFunc(k.batches.open, func(other *batch) bool { return other == b })
		if mayRepeat && k.Servers != 0 && quorum.FindLargestEpoch(set.Answered, &set.Epochs) != set.Answered && !k.isStopped() {
			k.runBatch(start, statuses, false)
			return
		}
		quorumSize := c.Engine.Size.Quorum()
		hasLostQuorum := set.Answered.Len() < quorumSize && k.Servers.Len() >= quorumSize
		if mayRepeat && hasLostQuorum && k.dropped&^wait.asked != 0 && !k.isStopped() {
			k.Servers |= k.dropped
			k.runBatch(start, statuses, false)
			return
		}
		//safeguard:false check-finds-wrong-an
		if request.NeedsChecksums {
			k.verifyNumbers(start, request.Coins, set.Answered, &replies)
		}
		k.classifyCoins(start, statuses, set, acknowledgements, func(server coin.ServerIndex, index int) quorum.Report {
			return replies[server].Reports[index]
		})
		for server := range set.Answered.Members() {
			k.reportLaterOwners(statuses, replies[server].Reports)
		}
		k.Servers, k.dropped = k.Servers&set.Answered, k.dropped|k.Servers&^set.Answered
		k.Advance()
	}
	for server := range k.Servers.Members() {
		e.Add(server, request)
	}
	if c.Engine.Config.SharesDatagrams {
		e.Start(rpc.Path{})
	} else {
		e.Start(k.Via)
	}
}

// classifyCoins sets statuses, which start at index start of k.statuses, from the reports of the servers in set.
func (k *Check) classifyCoins(start int, statuses []CoinStatus, set *tally.ReportSet,
	acknowledgements *[coin.MaxServers]ledger.Acknowledgement, getReport func(coin.ServerIndex, int) quorum.Report,
) {
	c := k.caller
	c.Engine.ForEach(len(statuses), func(index int) {
		coinSet, status := *set, &statuses[index]
		for server := range set.Answered.Members() {
			coinSet.Reports[server] = getReport(server, index)
		}
		status.acknowledgements = acknowledgements
		status.classify(c.Engine.Size, &coinSet, k.findRoot(start+index, &coinSet), findOwnSuccessor(c, status.Version))
		if !k.isWatching {
			status.followOwnSuccessor(c.Engine, &coinSet)
		}
	})
	if !k.isWatching {
		adoptSuccessors(c.Engine, statuses)
		updateUndecided(&c.Engine.Ledger, statuses)
	}
}

// reportLaterOwners calls OnLaterOwner for one server's reports on statuses.
func (k *Check) reportLaterOwners(statuses []CoinStatus, reports []quorum.Report) {
	for index := 0; index < len(statuses) && k.OnLaterOwner != nil; index++ {
		if status := &statuses[index]; status.Health == HealthSpent || status.IsUndecided() {
			visitLaterRecords(&reports[index], status.Generation, func(record quorum.Record) {
				k.OnLaterOwner(coin.Version{Coin: status.Coin, Generation: record.Generation}, record.Tag.GetMemo().GetLabel())
			})
		}
	}
}

// findRoot returns the root with which to classify k.statuses[index] from set. It avoids getRoot, which costs 100 hashes, where it can.
func (k *Check) findRoot(index int, set *tally.ReportSet) coin.Root {
	version := k.statuses[index].Version
	isSuperseded, isUnanimous := true, set.Answered.Len() >= k.caller.Engine.Size.Quorum()
	var record quorum.Record
	for server := range set.Answered.Members() {
		if server == set.Answered.First() {
			record = set.Reports[server].Record
		}
		isSuperseded = isSuperseded && set.Reports[server].Record.Generation > version.Generation
		isUnanimous = isUnanimous && set.Reports[server].Record == record
	}
	// A saved version has one record, so the root of a unanimous one is the wallet's. A coin from wire version 1 has no memo.
	memo := record.Tag.GetMemo()
	isHeldRecord := k.TrustsMemos && isUnanimous && record.Generation == version.Generation &&
		memo != coin.Memo{} && k.hasMemo(index, memo)
	switch {
	case isSuperseded:
		return coin.Root{}
	case isHeldRecord:
		return record.Tag.GetRoot()
	default:
		return k.getRoot(index)
	}
}

// findOwnSuccessor returns the root that this wallet's transfer of version creates, or nil if it has made none.
func findOwnSuccessor(c *rpc.Caller, version coin.Version) *coin.Root {
	next := version.Next()
	if c.Engine.Ledger.FindIntent(version) == nil && !c.Engine.Ledger.IsCredited(next) {
		return nil
	}
	return new(coin.ComputeRoot(next, c.Engine.Config.Seed.DeriveTokens(next, int(c.Engine.Size))))
}

// CheckHeldCoins checks ids, or all held coins if ids is nil. It reports once store has stored the statuses and called then.
func CheckHeldCoins(c *rpc.Caller, ids []coin.ID, timeout time.Duration, store func(statuses []CoinStatus, then func()), done func([]CoinStatus, error)) engine.Cancel {
	versions, err := c.Engine.Ledger.SelectHeldCoins(ids)
	o, k := startOperation(c, versions, timeout, done)
	if err != nil {
		o.End(err)
	}
	k.VerifiesNumbers = true
	k.onDone = func(statuses []CoinStatus) { store(statuses, func() { o.End(nil) }) }
	if !o.IsEnded {
		k.Advance()
	}
	return o.Cancel
}

// Watch checks claims, which must name distinct coins, and stores nothing.
func Watch(c *rpc.Caller, claims []Claim, timeout time.Duration, done func([]CoinStatus, error)) engine.Cancel {
	claims = slices.SortedFunc(slices.Values(claims), func(a, b Claim) int { return ledger.CompareVersions(a.Version, b.Version) })
	claims = slices.CompactFunc(claims, func(a, b Claim) bool { return a.Coin == b.Coin })
	versions := make([]coin.Version, len(claims))
	for index, claim := range claims {
		versions[index] = claim.Version
	}
	o, k := startOperation(c, versions, timeout, done)
	k.getSeed, k.getRoot = nil, func(index int) coin.Root { return claims[index].Root }
	k.onDone, k.isWatching = func([]CoinStatus) { o.End(nil) }, true
	k.Advance()
	return o.Cancel
}

func startOperation(c *rpc.Caller, versions []coin.Version, timeout time.Duration, done func([]CoinStatus, error)) (*engine.Operation, *Check) {
	var o *engine.Operation
	k := New(c, versions, func() bool { return o.IsEnded }, nil)
	k.LateBudget = NewLateBudget(c.Engine.Now(), timeout)
	o = c.Engine.StartOperation(timeout, func(err error) {
		if err == nil {
			k.EndBatches()
		}
		statuses := slices.Clone(k.statuses)
		c.Engine.QueueCallback(func() { done(statuses, err) })
	})
	return o, k
}
