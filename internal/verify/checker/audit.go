package checker

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const auditRetryInterval = 500 * time.Millisecond

// Ask sends request to server and returns its reply, or nil if none came. It is
// called concurrently.
type Ask func(ctx context.Context, server coin.ServerIndex, request *wire.Request) *wire.Reply

// auditedCoin is one coin's saved version and the servers' answers about it.
type auditedCoin struct {
	coin.Version
	index            int
	owner            uint32
	holding, passing ServerSet
}

// GetKeyCoin returns the saved version of the coin at index, and its AN on server.
func (c *Checker) GetKeyCoin(index int, server coin.ServerIndex) (coin.ID, coin.AuthenticityNumber) {
	state, id := c.getCoin(index), c.config.Coins.GetCoinID(index)
	seed := c.config.GetSeed(int(state.owner))
	return id, seed.DeriveNumber(coin.Version{Coin: id, Generation: state.generation}, server)
}

// Audit asks every server about every coin, and again about the failing ones
// until timeout has passed. Then a coin that fewer than 13 servers hold is lost,
// and one that does not pass on all 25 is unhealed.
//
// A coin that any vote or fix named is compared by root and tested with its
// owner's AN. For the others, each server states whether generation 1 passes.
func (c *Checker) Audit(ctx context.Context, ask Ask, timeout time.Duration) {
	pending := make([]auditedCoin, len(c.coins))
	for index := range pending {
		pending[index] = auditedCoin{index: index, Version: coin.Version{Coin: c.config.Coins.GetCoinID(index)}}
	}
	slices.SortFunc(pending, func(a, b auditedCoin) int { return cmp.Compare(a.Coin, b.Coin) })
	pending = c.auditCoins(ctx, ask, pending)
	for deadline := c.config.Now() + timeout; len(pending) > 0 && c.config.Now() < deadline && ctx.Err() == nil; {
		time.Sleep(auditRetryInterval)
		pending = c.auditCoins(ctx, ask, pending)
	}
	for _, failed := range pending {
		rule := RuleCoinUnhealed
		if failed.holding.count() < majority {
			rule = RuleCoinLost
		}
		c.AddViolation(rule, "generation %d of coin %d, saved by wallet %d, is held by %d servers and fails on the servers with mask %#x",
			failed.Generation, failed.Coin, failed.owner, failed.holding.count(), uint32(allServers&^failed.passing))
	}
}

// auditCoins audits coins once and returns those that failed, in ascending order.
func (c *Checker) auditCoins(ctx context.Context, ask Ask, coins []auditedCoin) (failed []auditedCoin) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0) + 1)
	var mutex sync.Mutex
	submit := func(batch []auditedCoin, isTouched bool) {
		group.Go(func() error {
			batch = c.auditBatch(ctx, ask, batch, isTouched)
			mutex.Lock()
			defer mutex.Unlock()
			failed = append(failed, batch...)
			return nil
		})
	}
	var touched, untouched []auditedCoin
	for position, previous := range coins {
		state := c.getCoin(previous.index)
		current := auditedCoin{Version: coin.Version{Coin: previous.Coin, Generation: state.generation}, index: previous.index, owner: state.owner}
		if state.isTouched {
			touched = append(touched, current)
		} else {
			untouched = append(untouched, current)
		}
		isLast := position == len(coins)-1
		if len(touched) == wire.MaxRequestCoins || isLast && len(touched) > 0 {
			submit(touched, true)
			touched = nil
		}
		if len(untouched) == wire.MaxRequestCoins || isLast && len(untouched) > 0 {
			submit(untouched, false)
			untouched = nil
		}
	}
	_ = group.Wait() // No task returns an error.
	slices.SortFunc(failed, func(a, b auditedCoin) int { return cmp.Compare(a.Coin, b.Coin) })
	return failed
}

// auditBatch asks all servers about batch and returns the coins that failed.
func (c *Checker) auditBatch(ctx context.Context, ask Ask, batch []auditedCoin, isTouched bool) []auditedCoin {
	versions := make([]coin.Version, len(batch))
	for position := range batch {
		versions[position] = batch[position].Version
	}
	var secrets batchSecrets
	if isTouched {
		secrets = c.deriveSecrets(batch)
	}
	var answers [serverCount][]answer
	var group sync.WaitGroup
	for server := range coin.ServerIndex(serverCount) {
		group.Go(func() {
			if isTouched {
				answers[server] = c.askWithSecrets(ctx, ask, server, versions, &secrets)
			} else {
				answers[server] = askWithoutSecrets(ctx, ask, server, versions)
			}
		})
	}
	group.Wait()
	for server := range coin.ServerIndex(serverCount) {
		for position, answer := range answers[server] {
			if answer.isHeld {
				batch[position].holding |= newServerSet(server)
			}
			if answer.isPassing {
				batch[position].passing |= newServerSet(server)
			}
		}
	}
	return slices.DeleteFunc(batch, func(audited auditedCoin) bool {
		if audited.passing != allServers {
			return false
		}
		c.updateCoin(audited.index, func(state *coinState) {
			state.missing = 0
			c.closeFracture(audited.index, state, HealedUnobserved)
		})
		return true
	})
}

type answer struct{ isHeld, isPassing bool }

type batchSecrets struct {
	roots  []coin.Root
	proofs [serverCount][]wire.Proof
}

func (c *Checker) deriveSecrets(batch []auditedCoin) (secrets batchSecrets) {
	for server := range secrets.proofs {
		secrets.proofs[server] = make([]wire.Proof, len(batch))
	}
	tokens := make([]coin.SpendToken, serverCount)
	for position, audited := range batch {
		seed := c.config.GetSeed(int(audited.owner))
		for server := range coin.ServerIndex(serverCount) {
			number := seed.DeriveNumber(audited.Version, server)
			secrets.proofs[server][position].Number, tokens[server] = number, number.DeriveToken()
		}
		secrets.roots = append(secrets.roots, coin.ComputeRoot(audited.Version, tokens))
	}
	return secrets
}

func askWithoutSecrets(ctx context.Context, ask Ask, server coin.ServerIndex, versions []coin.Version) []answer {
	reply := ask(ctx, server, &wire.Request{Op: wire.OpAdmit, Coins: versions})
	if reply == nil || len(reply.Results) != len(versions) {
		return nil
	}
	answers := make([]answer, len(versions))
	for position, result := range reply.Results {
		isHeld := result == replica.ResultPass || result == replica.ResultNoNumber || result == replica.ResultTransferPending
		answers[position] = answer{isHeld, result == replica.ResultPass}
	}
	return answers
}

func (c *Checker) askWithSecrets(ctx context.Context, ask Ask, server coin.ServerIndex, versions []coin.Version, secrets *batchSecrets) []answer {
	sentAt := c.config.Now()
	check := ask(ctx, server, &wire.Request{Op: wire.OpCheck, Coins: versions})
	if check == nil || len(check.Reports) != len(versions) {
		return nil
	}
	e := c.newExchange(server, wire.OpCheck, check, sentAt)
	// Without a Merkle path, a server issues a ticket only if the AN equals its own.
	ticket := ask(ctx, server, &wire.Request{Op: wire.OpTicket, Coins: versions, Proofs: secrets.proofs[server], Target: (server + 1) % serverCount})
	hasResults := ticket != nil && len(ticket.Results) == len(versions)
	answers := make([]answer, len(versions))
	for position, version := range versions {
		r := newReport(check, position)
		if !r.isFenced {
			c.updateCoin(c.config.Coins.GetCoinIndex(version.Coin), func(state *coinState) {
				c.checkProgress(e, version.Coin, state, r.generation, r.generation)
			})
		}
		isHeld := r.generation == version.Generation && r.tag.GetRoot() == secrets.roots[position]
		answers[position] = answer{isHeld, isHeld && r.hasNumber && !r.hasVote && !r.isFenced && hasResults && ticket.Results[position] == replica.ResultPass}
	}
	return answers
}
