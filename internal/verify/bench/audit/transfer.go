package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

const (
	// fastQuorumSize is the number of votes on which a transfer is saved.
	fastQuorumSize = 19
	// transferAttemptCount bounds the ballots to the servers beyond those, and the reads of their records.
	transferAttemptCount = 3
	transferTimeout      = 10 * time.Second
	// recordDelay is how long the servers get to exchange the votes, without the network's delay.
	recordDelay = 20 * time.Millisecond
)

// Transfer is the payment of one coin between two wallets.
type Transfer struct {
	Spent        coin.Version
	Payer, Payee int
}

// TransferCoins casts the ballots of transfers, which are ascending, uncontested and at most wire.MaxRequestCoins.
// It records the saves, and returns each payee's entry for its coin. It fails without 19 votes after timeout.
func (a *Auditor) TransferCoins(
	ctx context.Context, transfers []Transfer, timeout time.Duration,
) ([]client.Entry, error) {
	requests, saves := a.buildBallots(transfers)
	sentAt, deadline := a.recorder.GetTime(), time.Now().Add(timeout)
	var voters quorum.Set
	var stamp uint32
	for attempt := 0; voters.Len() < coin.MaxServers; attempt++ {
		if voters.Len() >= fastQuorumSize && attempt >= transferAttemptCount {
			break
		}
		if attempt > 0 && control.SleepUntil(ctx, time.Now().Add(servingRetryDelay)) != nil {
			return nil, context.Cause(ctx)
		}
		if voters.Len() < fastQuorumSize && time.Now().After(deadline) {
			return nil, fmt.Errorf("%d servers have voted for %d transfers after %v, expected at least %d",
				voters.Len(), len(transfers), timeout, fastQuorumSize)
		}
		replies := askConcurrently(coin.MaxServers, func(server int) *wire.Reply {
			if voters.Has(coin.ServerIndex(server)) {
				return nil
			}
			return a.ask(ctx, coin.ServerIndex(server), &requests[server], transferTimeout)
		})
		for server, reply := range replies {
			if reply != nil && slices.EqualFunc(reply.Reports, requests[server].Coins, showsTransfer) {
				voters, stamp = voters.With(coin.ServerIndex(server)), max(stamp, uint32(reply.Stamp))
			}
		}
	}
	ids := make([]coin.ID, len(transfers))
	for index, transfer := range transfers {
		ids[index] = transfer.Spent.Coin
		saves[index].Stamp, saves[index].UnconfirmedServers = stamp, quorum.Size(coin.MaxServers).All()&^voters
		save := checker.Event{Type: "reported_save", Wallet: transfer.Payee, SentAt: checker.ToMicroseconds(sentAt)}
		a.recorder.Queue.Add(save, func(e *record.Event) { e.AddCoins(saves[index].Version) })
	}
	return saves, a.inspectRecords(ctx, ids, voters)
}

// buildBallots returns the request for each server, and the entry of each save without what the replies add to it.
func (a *Auditor) buildBallots(transfers []Transfer) (requests [coin.MaxServers]wire.Request, saves []client.Entry) {
	w := &a.recorder.Plan.Workload
	spent := make([]coin.Version, len(transfers))
	for server := range requests {
		ballots := make([]wire.Ballot, len(transfers))
		requests[server] = wire.Request{Op: wire.OpVote, IsAdmitted: true, Coins: spent, Ballots: ballots}
	}
	var tree coin.Tree
	var tokens [coin.MaxServers]coin.SpendToken
	for index, transfer := range transfers {
		payer, payee := w.DeriveWalletSeed(transfer.Payer), w.DeriveWalletSeed(transfer.Payee)
		created := transfer.Spent.Next()
		memo := coin.NewLabeler(payee.DeriveFindKey()).BuildMemo(created.Coin, rand.Uint64())
		payee.SetTenure(&memo, created, coin.Tenure{IsExact: true})
		spent[index] = transfer.Spent
		saves = append(saves, client.Entry{Kind: client.EntrySaved, Version: created, Memo: memo})
		spentTokens := payer.DeriveTokens(transfer.Spent, coin.MaxServers)
		spentRoot := coin.ComputeRoot(transfer.Spent, spentTokens)
		for server := range coin.ServerIndex(coin.MaxServers) {
			ballot := &requests[server].Ballots[index]
			ballot.Token, ballot.Memo = spentTokens[server].BindToRoot(spentRoot), memo
			ballot.Number = payee.DeriveNumber(created, server)
			tokens[server] = ballot.Number.DeriveToken()
		}
		tree.Build(created, tokens[:])
		for server := range coin.ServerIndex(coin.MaxServers) {
			requests[server].Ballots[index].Path = tree.Path(server)
		}
	}
	return requests, saves
}

// inspectRecords reads ids from servers until these show the records of their votes. The tracker so learns
// who has the new ANs, and the checker holds each server to the new generations.
func (a *Auditor) inspectRecords(ctx context.Context, ids []coin.ID, servers quorum.Set) error {
	delay := recordDelay + a.recorder.Plan.Workload.GetSlowestNetwork().GetMaxRoundTrip()
	for attempt := 0; servers != 0 && attempt < 2*transferAttemptCount; attempt++ {
		if err := control.SleepUntil(ctx, time.Now().Add(delay<<attempt)); err != nil {
			return err
		}
		replies := askConcurrently(coin.MaxServers, func(server int) *wire.Reply {
			if !servers.Has(coin.ServerIndex(server)) {
				return nil
			}
			return a.inspectCoins(ctx, coin.ServerIndex(server), ids, transferTimeout)
		})
		for server, reply := range replies {
			if reply != nil &&
				!slices.ContainsFunc(reply.Reports, func(report quorum.Report) bool { return report.HasVote }) {
				servers = servers.Without(coin.ServerIndex(server))
			}
		}
	}
	return nil
}
