package checker_test

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

func TestSaveNeedsAQuorum(t *testing.T) {
	confirm := func(reply *wire.Reply) {
		reply.Reports[0] = quorum.Report{Record: buildRecord(1, firstVersion.Next()), HasNumber: true}
	}
	for name, test := range map[string]struct {
		voteCount, changedCount coin.ServerIndex
		change                  func(*wire.Reply)
		expected                checker.Rule
	}{
		"19 votes":      {19, 0, nil, ""},
		"13 records":    {0, 13, confirm, ""},
		"no reply":      {0, 0, nil, checker.RuleSaveWithoutQuorum},
		"18 votes":      {18, 0, nil, checker.RuleSaveWithoutQuorum},
		"12 records":    {0, 12, confirm, checker.RuleSaveWithoutQuorum},
		"two epochs":    {18, 7, func(reply *wire.Reply) { reply.Epoch++ }, checker.RuleSaveWithoutQuorum},
		"two rounds":    {18, 7, func(reply *wire.Reply) { reply.Reports[0].Round++ }, checker.RuleSaveWithoutQuorum},
		"fenced voters": {18, 7, func(reply *wire.Reply) { reply.Reports[0].Fenced = true }, checker.RuleSaveWithoutQuorum},
		"rival's votes": {18, 7, func(reply *wire.Reply) { reply.Reports[0].Vote[0]++ }, checker.RuleSaveWithoutQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for range 2 { // A repeated reply counts once.
				f.vote(1, 0, test.voteCount, nil)
				f.vote(1, test.voteCount, test.voteCount+test.changedCount, test.change)
			}
			f.wallets[1].ObserveSave(firstVersion.Next())
			f.expectRules(test.expected)
		})
	}
}

func TestOnlyOneWalletMaySaveAGeneration(t *testing.T) {
	f := newFixture(t)
	f.transfer(1, 25)
	f.wallets[1].ObserveSave(firstVersion.Next())
	f.expectRules()
	f.transfer(2, 25)
	f.expectRules(checker.RuleDoubleSave)
}

func TestAcceptedFixNeedsValidTickets(t *testing.T) {
	collect := func(f *fixture) []wire.Ticket { return f.collectTickets(0, firstVersion, target) }
	for name, test := range map[string]struct {
		getTickets func(*fixture) []wire.Ticket
		expected   checker.Rule
	}{
		"13 tickets":   {collect, ""},
		"29 s old":     {func(f *fixture) []wire.Ticket { defer f.advanceClock(29 * time.Second); return collect(f) }, ""},
		"31 s old":     {func(f *fixture) []wire.Ticket { defer f.advanceClock(31 * time.Second); return collect(f) }, checker.RuleFixWithOldTickets},
		"spent coin":   {func(f *fixture) []wire.Ticket { defer f.transfer(1, 19); return collect(f) }, checker.RuleFixForEarlierOwner},
		"12 tickets":   {func(f *fixture) []wire.Ticket { return collect(f)[:12] }, checker.RuleFixWithoutTickets},
		"duplicate":    {func(f *fixture) []wire.Ticket { s := collect(f); s[0] = s[1]; return s }, checker.RuleFixWithoutTickets},
		"forged":       {func(f *fixture) []wire.Ticket { s := collect(f); s[0].MAC[7]++; return s }, checker.RuleFixWithoutTickets},
		"other target": {func(f *fixture) []wire.Ticket { return f.collectTickets(0, firstVersion, 23) }, checker.RuleFixWithoutTickets},
		"other coin": {func(f *fixture) []wire.Ticket {
			return f.collectTickets(0, coin.Version{Coin: 1, Generation: 1}, target)
		}, checker.RuleFixWithoutTickets},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			tickets := test.getTickets(f)
			f.fix(0, firstVersion, tickets, replica.ResultTicketRefused)
			f.expectRules()
			f.fix(0, firstVersion, tickets, replica.ResultPass)
			f.expectRules(test.expected)
		})
	}
}

func TestServerMayNotReturnToAnEarlierOwner(t *testing.T) {
	f := newFixture(t)
	f.transfer(1, 25)
	f.admit(1, firstVersion.Next(), replica.ResultOlder)
	sentAt := f.advanceClock(0)
	f.admit(1, firstVersion.Next(), replica.ResultPass)
	request := &wire.Request{Op: wire.OpCheck, Coins: []coin.Version{firstVersion}}
	reply := wire.Reply{Reports: []quorum.Report{{Record: buildRecord(0, firstVersion)}}}
	f.wallets[0].ObserveReply(target, request, &reply, sentAt)
	f.expectRules() // That reply was only reordered.
	f.exchange(0, target, request, reply)
	f.expectRules(checker.RuleServerRegressed)
}

func TestAudit(t *testing.T) {
	setResult := func(result replica.Result) func(*wire.Reply) {
		return func(reply *wire.Reply) { reply.Results[0] = result }
	}
	for name, test := range map[string]struct {
		op          wire.Op
		serverCount coin.ServerIndex
		change      func(*wire.Reply)
		expected    checker.Rule
	}{
		"healthy":                 {},
		"no AN":                   {wire.OpCheck, 1, func(reply *wire.Reply) { reply.Reports[0].HasNumber = false }, checker.RuleCoinUnhealed},
		"left vote":               {wire.OpCheck, 1, func(reply *wire.Reply) { reply.Reports[0].HasVote = true }, checker.RuleCoinUnhealed},
		"fenced":                  {wire.OpCheck, 1, func(reply *wire.Reply) { reply.Reports[0].Fenced = true }, checker.RuleCoinUnhealed},
		"no answer":               {wire.OpCheck, 1, func(reply *wire.Reply) { reply.Reports = nil }, checker.RuleCoinUnhealed},
		"other AN":                {wire.OpTicket, 1, setResult(replica.ResultBadProof), checker.RuleCoinUnhealed},
		"other tag on 12":         {wire.OpCheck, 12, func(reply *wire.Reply) { reply.Reports[0].Record.Tag[15]++ }, checker.RuleCoinUnhealed},
		"other tag on 13":         {wire.OpCheck, 13, func(reply *wire.Reply) { reply.Reports[0].Record.Tag[15]++ }, checker.RuleCoinLost},
		"untouched without AN":    {wire.OpAdmit, 1, setResult(replica.ResultNoNumber), checker.RuleCoinUnhealed},
		"untouched and not owned": {wire.OpAdmit, 13, setResult(replica.ResultSuperseded), checker.RuleCoinLost},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.transfer(1, 25)
			f.audit(func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) {
				if request.Op == test.op && server < test.serverCount {
					test.change(reply)
				}
			})
			f.expectRules(test.expected)
		})
	}
}

func TestHoldingsMustMatchTheRecord(t *testing.T) {
	f := newFixture(t)
	holdings := map[int][]checker.Holding{}
	for wallet := range walletCount {
		holdings[wallet] = []checker.Holding{{Version: coin.Version{Coin: coin.ID(wallet), Generation: 1}, IsSpendable: true}}
	}
	getHoldings := func(wallet int) []checker.Holding { return holdings[wallet] }
	f.CheckHoldings(getHoldings)
	f.expectRules()
	f.transfer(1, 25)
	f.CheckHoldings(getHoldings)
	f.expectRules(checker.RuleCoinLost, checker.RuleUnrecordedHolding)
}

func TestRetriedFixIsDatedByItsOwnTickets(t *testing.T) {
	f := newFixture(t)
	f.fix(0, firstVersion, f.collectTickets(0, firstVersion, target), replica.ResultIssuerTimeout)
	f.advanceClock(time.Minute)
	f.fix(0, firstVersion, f.collectTickets(0, firstVersion, target), replica.ResultPass)
	f.expectRules()
	if count := f.TakeFractures().LateFixCount; count != 0 {
		t.Errorf("LateFixCount = %d, expected 0", count)
	}
}
