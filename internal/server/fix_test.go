package server

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// Verdicts are matched to fixes by position, so one wallet's tickets must not affect another's result.
func TestEachFixOfABatchGetsItsOwnResult(t *testing.T) {
	t.Run("different issuers", func(t *testing.T) { checkBatchResults(t, 1) })
	t.Run("merged fixes", func(t *testing.T) { checkBatchResults(t, 0) })
}

// checkBatchResults shifts each wallet's issuers by offsetStep from the previous wallet's.
func checkBatchResults(t *testing.T, offsetStep int) {
	const walletCount = 1031
	const pass, refused, tooFew = replica.ResultPass, replica.ResultTicketRefused, replica.ResultTooFewTickets
	cases := []struct {
		issuerCount int
		// Votes for the second coin reach this many issuers before and after they issue their tickets.
		earlyVoteCount, lateVoteCount int
		forgedCount                   int
		expected                      []replica.Result
	}{
		{14, 0, 0, 0, []replica.Result{pass, pass}},
		{12, 0, 0, 0, []replica.Result{tooFew, tooFew}},
		{14, 1, 0, 0, []replica.Result{pass, pass}},
		{14, 2, 0, 0, []replica.Result{pass, tooFew}},
		{14, 0, 1, 0, []replica.Result{pass, pass}},
		{14, 0, 2, 0, []replica.Result{pass, refused}},
		{14, 0, 0, 1, []replica.Result{pass, pass}},
		{14, 0, 0, 2, []replica.Result{tooFew, tooFew}},
	}
	f := newRepairFleet(t, 1+2*walletCount)
	listCoins := func(wallet int) []coin.ID { return []coin.ID{coin.ID(1 + 2*wallet), coin.ID(2 + 2*wallet)} }
	castVotes := func(wallet, voteCount int) {
		for issuer := range chooseIssuers(voteCount, wallet*offsetStep).Members() {
			f.castVote(issuer, listCoins(wallet)[1])
		}
	}
	var tickets [walletCount][]*wire.Reply
	for wallet := range tickets {
		c := cases[wallet%len(cases)]
		castVotes(wallet, c.earlyVoteCount)
		tickets[wallet] = f.requestTickets(listCoins(wallet), chooseIssuers(c.issuerCount, wallet*offsetStep))
	}
	f.awaitReplies()
	var replies [walletCount]*wire.Reply
	for wallet := range replies {
		c := cases[wallet%len(cases)]
		castVotes(wallet, c.lateVoteCount)
		for _, forged := range tickets[wallet][:c.forgedCount] {
			forged.Ticket.MAC[0]++
		}
		replies[wallet] = f.requestFix(listCoins(wallet), tickets[wallet])
	}
	f.awaitReplies()

	target := f.drivers[repairTarget].node
	for wallet, reply := range replies {
		c := cases[wallet%len(cases)]
		if !slices.Equal(reply.Results, c.expected) {
			t.Fatalf("wallet %d, %+v: results = %v", wallet, c, reply.Results)
		}
		for index, id := range listCoins(wallet) {
			if state := target.store.Get(id); state.Number.Equal(f.deriveNumber(id, repairTarget)) != (c.expected[index] == pass) {
				t.Fatalf("wallet %d, %+v: the stored AN of coin %d contradicts the result", wallet, c, id)
			}
		}
	}
	if pendingCount := target.GetStatus().PendingFixCoins; pendingCount != 0 {
		t.Errorf("%d coins are pending, expected 0", pendingCount)
	}
}

// BenchmarkRepair reports the time that the target, and each peer, spends on
// one wallet's relayed repair of two coins. It leaves out sockets and disks.
func BenchmarkRepair(b *testing.B) {
	const coinCount, walletCount = 1 << 18, 1000
	f, ids := newRepairFleet(b, coinCount), rand.New(rand.NewPCG(1, 1)).Perm(coinCount-1)
	for _, driver := range f.drivers {
		driver.busyNanoseconds.Store(0)
	}
	repairCount := 0
	for b.Loop() {
		var coins [walletCount][]coin.ID
		var replies [walletCount][]*wire.Reply
		for index := range coins {
			first := 2 * (repairCount + index) % (len(ids) - 1)
			coins[index] = slices.Sorted(slices.Values([]coin.ID{coin.ID(1 + ids[first]), coin.ID(1 + ids[first+1])}))
			replies[index] = f.requestTickets(coins[index], chooseIssuers(13, index))
		}
		f.awaitReplies()
		for index := range coins {
			f.requestFix(coins[index], replies[index])
		}
		f.awaitReplies()
		repairCount += walletCount
	}
	if passCount := f.drivers[repairTarget].node.GetStatus().Counters.FixResults[replica.ResultPass]; passCount != uint64(2*repairCount) {
		b.Fatalf("%d coins were fixed, expected %d", passCount, 2*repairCount)
	}
	b.ReportMetric(float64(f.drivers[repairTarget].getBusyTime())/float64(repairCount), "target-ns/repair")
	b.ReportMetric(float64(f.drivers[1].getBusyTime())/float64(repairCount), "peer-ns/repair")
}

func TestFixReplacesAWrongNumber(t *testing.T) {
	f, ids := newRepairFleet(t, 2), []coin.ID{1}
	coins := f.drivers[repairTarget].node.store
	state := coins.Get(ids[0])
	state.HasNumber, state.Number = true, coin.AuthenticityNumber{1}
	coins.Put(ids[0], state)
	tickets := f.requestTickets(ids, chooseIssuers(13, 0))
	f.awaitReplies()
	reply := f.requestFix(ids, tickets)
	f.awaitReplies()
	if isStored := coins.Get(ids[0]).Number.Equal(f.deriveNumber(ids[0], repairTarget)); !isStored || reply.Results[0] != replica.ResultPass {
		t.Errorf("the result is %v, and the fix's AN is stored: %t; expected a pass with that AN", reply.Results[0], isStored)
	}
}
