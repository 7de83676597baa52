package checker_test

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

const (
	walletCount = 3
	target      = coin.ServerIndex(24)
)

// firstVersion is the initial coin of wallet 0.
var firstVersion = coin.Version{Coin: 0, Generation: 1}

// singleCoins gives wallet i the coin i.
type singleCoins struct{}

func (singleCoins) GetFirstCoinIndex(wallet int) int { return wallet }
func (singleCoins) GetCoinIndex(id coin.ID) int      { return int(id) }
func (singleCoins) GetCoinID(index int) coin.ID      { return coin.ID(index) }

type fixture struct {
	*checker.Checker
	t            *testing.T
	now          atomic.Int64
	incarnations uint32
	wallets      [walletCount]checker.Wallet
}

func getSeed(wallet int) coin.Seed { return coin.Seed{byte(wallet + 1)} }

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, incarnations: 1}
	f.Checker = checker.New(checker.Config{
		Coins: singleCoins{}, WalletCount: walletCount, GetSeed: getSeed, DeliveryTimeout: time.Second,
		Now: func() time.Duration { return f.advanceClock(time.Microsecond) },
	})
	for index := range f.wallets {
		f.wallets[index] = f.NewWallet(index)
	}
	f.advanceClock(time.Minute)
	return f
}

func (f *fixture) advanceClock(step time.Duration) time.Duration {
	return time.Duration(f.now.Add(int64(step)))
}

func (f *fixture) exchange(wallet int, server coin.ServerIndex, request *wire.Request, reply wire.Reply) {
	sentAt := f.advanceClock(time.Microsecond)
	reply.Incarnations = f.incarnations
	f.wallets[wallet].ObserveRequest(server, request)
	f.wallets[wallet].ObserveReply(server, request, &reply, sentAt)
}

func buildTree(wallet int, version coin.Version) (tree coin.Tree) {
	seed := getSeed(wallet)
	tree.Build(version, seed.DeriveTokens(version, coin.MaxServers))
	return tree
}

func buildRecord(wallet int, version coin.Version) quorum.Record {
	tree := buildTree(wallet, version)
	return quorum.Record{Generation: version.Generation, Tag: coin.BuildTag(tree.Root(), coin.Memo{})}
}

// vote has servers from to to-1 vote for wallet as the next owner of firstVersion. change may alter each reply.
func (f *fixture) vote(wallet int, from, to coin.ServerIndex, change func(*wire.Reply)) {
	tree, seed := buildTree(wallet, firstVersion.Next()), getSeed(wallet)
	for server := from; server < to; server++ {
		ballot := wire.Ballot{Number: seed.DeriveNumber(firstVersion.Next(), server), Path: tree.Path(server)}
		reply := wire.Reply{Reports: []quorum.Report{{Record: buildRecord(0, firstVersion), Vote: coin.BuildTag(tree.Root(), coin.Memo{}), HasVote: true, HasNumber: true}}}
		if change != nil {
			change(&reply)
		}
		f.exchange(wallet, server, &wire.Request{Op: wire.OpVote, Coins: []coin.Version{firstVersion}, Ballots: []wire.Ballot{ballot}}, reply)
	}
}

// transfer gives firstVersion to wallet with the votes of serverCount servers.
func (f *fixture) transfer(wallet int, serverCount coin.ServerIndex) {
	f.vote(wallet, 0, serverCount, nil)
	f.wallets[wallet].ObserveSave(firstVersion.Next())
}

func (f *fixture) collectTickets(wallet int, version coin.Version, ticketTarget coin.ServerIndex) (tickets []wire.Ticket) {
	for issuer := range coin.ServerIndex(13) {
		tickets = append(tickets, wire.Ticket{Issuer: issuer, MAC: [8]byte{byte(issuer), byte(version.Coin), byte(f.advanceClock(0) / time.Minute)}})
		f.exchange(wallet, issuer, &wire.Request{Op: wire.OpTicket, Target: ticketTarget, Coins: []coin.Version{version}},
			wire.Reply{Results: []replica.Result{replica.ResultPass}, Ticket: tickets[issuer]})
	}
	return tickets
}

func (f *fixture) fix(wallet int, version coin.Version, tickets []wire.Ticket, result replica.Result) {
	f.exchange(wallet, target, &wire.Request{Op: wire.OpFix, Coins: []coin.Version{version}, Tickets: tickets}, wire.Reply{Results: []replica.Result{result}})
}

func (f *fixture) admit(wallet int, version coin.Version, result replica.Result) {
	f.exchange(wallet, target, &wire.Request{Op: wire.OpAdmit, Coins: []coin.Version{version}}, wire.Reply{Results: []replica.Result{result}})
}

// audit audits a fleet in which wallet 1 owns the transferred firstVersion. change may alter each reply.
func (f *fixture) audit(change func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply)) {
	f.Audit(f.t.Context(), func(_ context.Context, server coin.ServerIndex, request *wire.Request) *wire.Reply {
		reply, seed := &wire.Reply{Results: make([]replica.Result, len(request.Coins))}, getSeed(1)
		if request.Op == wire.OpCheck {
			reply = &wire.Reply{Reports: []quorum.Report{{Record: buildRecord(1, firstVersion.Next()), HasNumber: true}}}
		}
		if request.Op == wire.OpTicket && request.Proofs[0].Number != seed.DeriveNumber(firstVersion.Next(), server) {
			reply.Results[0] = replica.ResultBadProof
		}
		change(server, request, reply)
		return reply
	}, 0)
}

// expectRules asserts that exactly the expected rules were violated.
func (f *fixture) expectRules(expected ...checker.Rule) {
	f.t.Helper()
	findings := f.TakeFindings()
	expected = slices.DeleteFunc(expected, func(rule checker.Rule) bool { return rule == "" })
	if !slices.Equal(slices.Sorted(maps.Keys(findings)), expected) {
		f.t.Errorf("findings are %v, expected the rules %v", findings, expected)
	}
}
