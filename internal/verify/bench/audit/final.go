package audit

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

const (
	auditAttemptCount  = 3
	auditTimeout       = 5 * time.Second
	auditRetryInterval = 500 * time.Millisecond
	// auditWindow is the most coins that all shards together ask a server about at one time.
	auditWindow = 256 << 10
)

// finalAudit is one call of AuditCoins.
type finalAudit struct {
	*Auditor
	progress *control.Progress
	// skippedServers is the checker.ServerSet that was found lost.
	skippedServers atomic.Uint32
	// failedAt holds the time.Duration at which each server last ignored every attempt.
	failedAt [coin.MaxServers]atomic.Int64
}

// AuditCoins asks every server about every coin, and again about the failing ones until none has healed for timeout.
// It leaves out a server once progress shows it as lost, and then returns false.
// It calls wakeOwner before it asks about a coin again.
func (a *Auditor) AuditCoins(
	ctx context.Context, timeout time.Duration, progress *control.Progress, wakeOwner func(wallet int),
) (isComplete bool) {
	audit := &finalAudit{Auditor: a, progress: progress}
	members := a.recorder.Members
	pending := make([]coin.ID, members.GetCoinCount())
	for index := range pending {
		pending[index] = members.GetCoinID(index)
	}
	slices.Sort(pending)
	pending = audit.auditOnce(ctx, pending)
	for deadline := time.Now().Add(timeout); len(pending) > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		for _, id := range pending {
			wakeOwner(a.recorder.Checker.GetCoin(uint32(id)).Owner)
		}
		time.Sleep(auditRetryInterval)
		previousCount := len(pending)
		if pending = audit.auditOnce(ctx, pending); len(pending) < previousCount {
			deadline = time.Now().Add(timeout)
		}
	}
	return audit.skippedServers.Load() == 0
}

// auditOnce audits ids, which are ascending, and returns those that do not pass on every server.
func (a *finalAudit) auditOnce(ctx context.Context, ids []coin.ID) []coin.ID {
	versions, members := map[bool][]coin.Version{}, a.recorder.Members
	for _, id := range ids {
		saved := a.recorder.Checker.GetCoin(uint32(id))
		// A server stores the AN of a fix unverified, and the checker sees no fix of a host.
		isWritten := saved.IsWritten || a.recorder.Tracker.MayBeFixed(members.GetCoinIndex(id))
		version := coin.Version{Coin: id, Generation: coin.Generation(saved.Generation)}
		versions[isWritten] = append(versions[isWritten], version)
	}
	var group sync.WaitGroup
	maxBatchCount := 2 * runtime.GOMAXPROCS(0)
	finished := make(chan struct{}, maxBatchCount)
	batchCount, remainingCount := 0, len(ids)
	for isWritten, listed := range versions {
		for len(listed) > 0 {
			window := max(int(a.progress.ScaleWindow(auditWindow/float64(a.recorder.Plan.ShardCount))), 1)
			batchSize := min(window, wire.MaxRequestCoins)
			for ; batchCount >= min(window/batchSize, maxBatchCount); batchCount-- {
				<-finished
			}
			a.progress.SetRemainingCount(remainingCount)
			batch := listed[:min(batchSize, len(listed))]
			listed, batchCount, remainingCount = listed[len(batch):], batchCount+1, remainingCount-len(batch)
			group.Go(func() {
				a.auditBatch(ctx, batch, isWritten)
				finished <- struct{}{}
			})
		}
	}
	group.Wait()
	return slices.DeleteFunc(ids, func(id coin.ID) bool {
		isHealed := a.recorder.Checker.GetCoin(uint32(id)).IsHealed
		if isHealed {
			a.recorder.Tracker.MarkAudited(a.recorder.Members.GetCoinIndex(id))
		}
		return isHealed
	})
}

// auditBatch asks all servers for their reports on versions. If isWritten, it also tests the owners' ANs.
func (a *finalAudit) auditBatch(ctx context.Context, versions []coin.Version, isWritten bool) {
	var roots []checker.Tag
	var proofs [coin.MaxServers][]wire.Proof
	if isWritten {
		roots, proofs = a.deriveSecrets(versions)
	}
	check := &wire.Request{Op: wire.OpCheck, Coins: versions}
	a.askAllServers(ctx, roots, func(coin.ServerIndex) *wire.Request { return check })
	if isWritten {
		// Without a Merkle path, a server issues a ticket only if the AN equals its own.
		a.askAllServers(ctx, nil, func(server coin.ServerIndex) *wire.Request {
			return &wire.Request{Op: wire.OpTicket, Coins: versions, Proofs: proofs[server], Target: (server + 1) % coin.MaxServers}
		})
	}
}

// askAllServers records the replies on one goroutine, which keeps the state of their coins in one core's cache.
// Equal reports on unwritten coins, which have no roots, share one event.
func (a *finalAudit) askAllServers(ctx context.Context, roots []checker.Tag, buildRequest func(coin.ServerIndex) *wire.Request) {
	sentAt := a.recorder.GetTime()
	replies := askConcurrently(coin.MaxServers, func(index int) *wire.Reply {
		return a.askWithRetries(ctx, coin.ServerIndex(index), buildRequest(coin.ServerIndex(index)))
	})
	for server, reply := range replies {
		if reply == nil {
			continue
		}
		event := checker.Event{Type: "audit", Server: server, Roots: roots}
		for other := server + 1; other < len(replies) && roots == nil && reply.Op == wire.OpCheck; other++ {
			if replies[other] != nil && slices.Equal(replies[other].Reports, reply.Reports) {
				event.OtherServers, replies[other] = event.OtherServers|1<<other, nil
			}
		}
		a.recorder.Observe(event, func(e *record.Event) {
			e.SetReply(buildRequest(coin.ServerIndex(server)), reply, sentAt)
		})
	}
}

func (a *Auditor) deriveSecrets(versions []coin.Version) (roots []checker.Tag, proofs [coin.MaxServers][]wire.Proof) {
	for server := range proofs {
		proofs[server] = make([]wire.Proof, len(versions))
	}
	tokens := make([]coin.SpendToken, coin.MaxServers)
	for position, version := range versions {
		seed := a.recorder.Plan.Workload.DeriveWalletSeed(a.recorder.Checker.GetCoin(uint32(version.Coin)).Owner)
		for server := range coin.ServerIndex(coin.MaxServers) {
			number := seed.DeriveNumber(version, server)
			proofs[server][position].Number, tokens[server] = number, number.DeriveToken()
		}
		roots = append(roots, checker.Tag(coin.BuildTag(coin.ComputeRoot(version, tokens), coin.Memo{})))
	}
	return roots, proofs
}

// isSkipped reports whether server is or was lost, and tells the rules the first time.
func (a *finalAudit) isSkipped(server coin.ServerIndex) bool {
	if bit := uint32(1) << server; uint32(a.progress.GetLostServers())&bit != 0 && a.skippedServers.Or(bit)&bit == 0 {
		a.recorder.Observe(checker.Event{Type: "lost_server", Server: int(server)}, nil)
	}
	return a.skippedServers.Load()>>server&1 != 0
}

// askWithRetries returns nil at once for a server that has just failed, so that a dead server does not cost a timeout per request.
func (a *finalAudit) askWithRetries(ctx context.Context, server coin.ServerIndex, request *wire.Request) *wire.Reply {
	if failedAt := time.Duration(a.failedAt[server].Load()); a.isSkipped(server) || failedAt > 0 && a.recorder.GetTime() < failedAt+auditTimeout {
		return nil
	}
	for attempt := 0; attempt < auditAttemptCount && ctx.Err() == nil && !a.isSkipped(server); attempt++ {
		if reply := a.ask(ctx, server, request, auditTimeout<<attempt); reply != nil {
			return reply
		}
		time.Sleep(servingRetryDelay)
	}
	a.failedAt[server].Store(int64(a.recorder.GetTime()))
	return nil
}
