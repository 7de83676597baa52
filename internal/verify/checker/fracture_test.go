package checker_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

func (f *fixture) expectFractured(expectedOnline, expectedOffline int) {
	f.t.Helper()
	if online, offline, _ := f.CountFractured(); online != expectedOnline || offline != expectedOffline {
		f.t.Errorf("%d online and %d offline coins are fractured, expected %d and %d", online, offline, expectedOnline, expectedOffline)
	}
}

func (f *fixture) expectCauses(expected ...checker.Cause) checker.Fractures {
	f.t.Helper()
	fractures := f.TakeFractures()
	if !slices.EqualFunc(fractures.Healings, expected, func(healing checker.Healing, cause checker.Cause) bool { return healing.Cause == cause }) {
		f.t.Fatalf("healings are %+v, expected the causes %v", fractures.Healings, expected)
	}
	return fractures
}

func TestRestoreFracturesWhatChangedSinceTheSnapshot(t *testing.T) {
	f := newFixture(t)
	snapshot := f.BeginSnapshot()
	f.transfer(1, 25)
	f.LoseData(1<<target, snapshot)
	f.admit(1, firstVersion.Next(), replica.ResultPass) // This is a reply of the killed process.
	f.expectFractured(1, 0)
	f.SetOnline(1, false)
	f.expectFractured(0, 1)

	f.incarnations++
	f.SetOnline(1, true)
	f.advanceClock(3 * time.Second)
	f.fix(1, firstVersion.Next(), f.collectTickets(1, firstVersion.Next(), target), replica.ResultPass)
	f.expectFractured(0, 0)
	if healing := f.expectCauses(checker.HealedByFix).Healings[0]; (healing.At - healing.WokenAt).Round(time.Second) != 3*time.Second {
		t.Errorf("healing is %+v, expected it 3 s after the wallet woke", healing)
	}
}

func TestWipeFracturesEveryCoin(t *testing.T) {
	f := newFixture(t)
	f.LoseData(1<<target, nil)
	f.incarnations++
	f.transfer(1, 24)
	f.expectFractured(3, 0)
	f.vote(1, target, target+1, nil)
	f.admit(1, coin.Version{Coin: 1, Generation: 1}, replica.ResultPass) // This coin was not fractured after all.
	f.expectCauses(checker.HealedByTransfer, checker.NotHealed)
}

func TestMissedTransferIsByAFaultOnlyDuringAnOutage(t *testing.T) {
	for _, hasOutage := range []bool{false, true} {
		f := newFixture(t)
		if hasOutage {
			f.BeginOutage(1 << target)
		}
		f.transfer(1, 24)
		f.expectFractured(0, 0)
		f.advanceClock(2 * time.Second)
		f.expectFractured(1, 0)
		f.audit(func(coin.ServerIndex, *wire.Request, *wire.Reply) {})
		if hasOutage {
			f.expectCauses(checker.HealedUnobserved)
		} else if fractures := f.expectCauses(); len(fractures.OtherDurations) != 1 || fractures.OtherDurations[0].Round(time.Second) != 2*time.Second {
			t.Errorf("OtherDurations is %v, expected 2 s", fractures.OtherDurations)
		}
	}
}

func TestReplyRevealsAnUnscheduledLossOfData(t *testing.T) {
	f := newFixture(t)
	f.admit(0, firstVersion, replica.ResultNoNumber)
	f.expectCauses(checker.NotHealed)
}

func TestTicketRefusedBeforeConfirmationIsNoFracture(t *testing.T) {
	f := newFixture(t)
	f.transfer(1, 25)
	f.exchange(1, 0, &wire.Request{Op: wire.OpTicket, Target: target, Coins: []coin.Version{firstVersion.Next()}},
		wire.Reply{Results: []replica.Result{replica.ResultOlder}})
	f.expectFractured(0, 0)
}

func TestCoinThatAWokenWalletSpendsHealsAsItsCoin(t *testing.T) {
	f := newFixture(t)
	f.SetOnline(0, false)
	f.admit(0, firstVersion, replica.ResultNoNumber)
	f.SetOnline(0, true)
	f.transfer(1, 25)
	if healing := f.expectCauses(checker.HealedByTransfer).Healings[0]; healing.WokenAt == 0 {
		t.Errorf("healing is %+v, expected the time at which the payer woke", healing)
	}
}

func TestReorderedReplyDoesNotUndoAFix(t *testing.T) {
	f := newFixture(t)
	f.transfer(1, 23)
	f.admit(1, firstVersion.Next(), replica.ResultNoNumber)
	sentAt := f.advanceClock(5 * time.Second)
	f.fix(1, firstVersion.Next(), f.collectTickets(1, firstVersion.Next(), target), replica.ResultPass)
	request := &wire.Request{Op: wire.OpAdmit, Coins: []coin.Version{firstVersion.Next()}}
	f.wallets[1].ObserveReply(target, request, &wire.Reply{Results: []replica.Result{replica.ResultNoNumber}}, sentAt)
	f.vote(1, 23, 24, nil)
	f.expectFractured(0, 0)
}

func TestProbeHealsOnlyACoinThatTheServerShowsPassing(t *testing.T) {
	f := newFixture(t)
	f.BeginOutage(1 << target)
	f.transfer(1, 24) // The acknowledgement of the last server is lost.
	f.advanceClock(2 * time.Second)
	f.expectFractured(1, 0)
	f.EndOutage(1 << target)
	probe := func(report quorum.Report, maxCoinCount, expectedCount int) {
		t.Helper()
		f.Probe(t.Context(), func(_ context.Context, server coin.ServerIndex, request *wire.Request) *wire.Reply {
			if server != target || !slices.Equal(request.Coins, []coin.Version{{Coin: firstVersion.Coin}}) {
				t.Errorf("server %d is asked about %v, expected server %d and generation 0 of one coin", server, request.Coins, target)
			}
			return &wire.Reply{Incarnations: f.incarnations, Reports: []quorum.Report{report}}
		}, maxCoinCount)
		f.expectFractured(expectedCount, 0)
	}
	saved := buildRecord(1, firstVersion.Next())
	probe(quorum.Report{Record: saved}, 1, 1)
	probe(quorum.Report{Record: saved, HasNumber: true, Fenced: true}, 1, 1)
	probe(quorum.Report{Record: buildRecord(2, firstVersion.Next()), HasNumber: true}, 1, 1)
	probe(quorum.Report{Record: saved, HasNumber: true}, 0, 1)
	probe(quorum.Report{Record: saved, HasNumber: true}, 1, 0)
	f.expectCauses(checker.HealedByTransfer)
}
