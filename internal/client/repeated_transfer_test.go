package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// showRecord makes reply, to one ballot, that of a server which has the ballot's record and AN.
func showRecord(reply *wire.Reply, wasSpent bool) {
	reply.Reports[0], reply.WasSpent = quorum.Report{Record: reply.Reports[0].GetVotedRecord(), HasNumber: true}, wasSpent
}

// receiveUnderKey receives coin 9 from servers whose replies editVote changes or drops, and returns the holding.
func (f *fakeFleet) receiveUnderKey(expected Outcome, editVote func(server coin.ServerIndex, reply *wire.Reply) bool,
) Holding {
	f.t.Helper()
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		return request.Op != wire.OpVote || editVote(server, reply)
	}
	var results []TransferResult
	f.client.RunLocked(func(locked Locked) {
		locked.Receive(buildOffers(9, 1), "order", time.Minute, func(actual []TransferResult, _ error) { results = actual })
	})
	for deadline := f.now + time.Minute; results == nil && f.now < deadline; {
		f.runFor(fakeRoundTrip)
	}
	holding, isHeld := f.client.GetHolding(9)
	if len(results) != 1 || results[0].Outcome != expected || !isHeld {
		f.t.Fatalf("the results are %+v, expected one held coin with outcome %v", results, expected)
	}
	return holding
}

// The first copy of a ballot creates the record, and the only reply that arrives is that to the second.
func TestDuplicatedBallotRestoresNoCoin(t *testing.T) {
	for _, hasOpenGap := range []bool{false, true} {
		f := startFakeFleet(t, 1)
		if hasOpenGap {
			f.client.BeginGap(1, ledger.CauseRestore)
			if err := f.client.FinishRestore(); err != nil {
				t.Fatal(err)
			}
		}
		holding := f.receiveUnderKey(OutcomeSaved, func(_ coin.ServerIndex, reply *wire.Reply) bool {
			showRecord(reply, true)
			return true
		})
		if holding.IsRestored {
			t.Errorf("open gap %t: the received coin is restored, expected a spendable one", hasOpenGap)
		}
	}
}

// showForgottenRecord is showRecord for the record that a forgotten receive under the key of receiveUnderKey created.
func (f *fakeFleet) showForgottenRecord(reply *wire.Reply, wasSpent bool) {
	showRecord(reply, wasSpent)
	seed, record := &f.client.engine.Config.Seed, &reply.Reports[0].Record
	created := coin.Version{Coin: 9, Generation: record.Generation}
	memo := coin.NewLabeler(seed.DeriveFindKey()).BuildMemo(9, seed.DeriveMemoKey("order").DeriveNonce(created))
	seed.SetTenure(&memo, created, coin.Tenure{IsExact: true})
	record.Tag = coin.BuildTag(record.Tag.GetRoot(), memo)
}

func TestKeyedReceiveDuringASearchIsRestoredUnlessItsRecordIsNew(t *testing.T) {
	const lossDuration = 3 * time.Second
	for _, test := range []struct {
		name       string
		isRestored bool
		editVote   func(f *fakeFleet, server coin.ServerIndex, reply *wire.Reply)
		losesVotes bool
	}{
		{name: "new votes", editVote: func(*fakeFleet, coin.ServerIndex, *wire.Reply) {}},
		{name: "new record after a query", editVote: func(_ *fakeFleet, _ coin.ServerIndex, reply *wire.Reply) {
			showRecord(reply, false)
		}},
		{name: "new record, lost replies", losesVotes: true,
			editVote: func(_ *fakeFleet, _ coin.ServerIndex, reply *wire.Reply) { showRecord(reply, true) }},
		{name: "earlier record, lost replies", isRestored: true, losesVotes: true,
			editVote: func(f *fakeFleet, _ coin.ServerIndex, reply *wire.Reply) { f.showForgottenRecord(reply, true) }},
		{name: "earlier record, which 12 servers lacked and 1 denies", isRestored: true,
			editVote: func(f *fakeFleet, server coin.ServerIndex, reply *wire.Reply) {
				f.showForgottenRecord(reply, server >= 13)
			}},
		{name: "earlier record, the search ends first", isRestored: true, losesVotes: true,
			editVote: func(f *fakeFleet, _ coin.ServerIndex, reply *wire.Reply) {
				f.showForgottenRecord(reply, true)
				f.AfterFunc(0, func() { _ = f.client.FinishRestore() }) // No coin is undecided.
			}},
	} {
		f := startFakeFleet(t, 1)
		f.client.BeginGap(1, ledger.CauseCopy)
		lossEnd := f.now + lossDuration
		expected := OutcomeSaved
		if test.isRestored { // Package operation attributes the adopted coin to its key.
			expected = OutcomeAlreadyReceived
		}
		holding := f.receiveUnderKey(expected, func(server coin.ServerIndex, reply *wire.Reply) bool {
			test.editVote(f, server, reply)
			return !test.losesVotes || f.now > lossEnd
		})
		if holding.IsRestored != test.isRestored {
			t.Errorf("%s: IsRestored is %t, expected %t", test.name, holding.IsRestored, test.isRestored)
		}
		// A forgotten transfer shows that the wallet is not the newest copy.
		f.client.ConfirmMove()
		if count := f.client.GetBalance().Restored; (count > 0) != test.isRestored {
			t.Errorf("%s: %d coins are restored after the confirmation of a move", test.name, count)
		}
	}
}
