package fracture

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
)

const target = 24

// Wallet 0 starts with firstVersion, and a transfer gives wallet 1 secondVersion under payeeTag.
var (
	firstVersion, secondVersion = checker.Version{0, 1}, checker.Version{0, 2}
	payeeTag, rivalTag          = checker.Tag{2}, checker.Tag{3}
)

// singleCoins gives wallet i the coin i.
type singleCoins struct{}

func (singleCoins) GetFirstCoinIndex(wallet int) int { return wallet }
func (singleCoins) GetCoinIndex(id coin.ID) int      { return int(id) }
func (singleCoins) GetCoinID(index int) coin.ID      { return coin.ID(index) }

type fixture struct {
	*Tracker
	t            *testing.T
	now          time.Duration
	incarnations uint32
}

func newFixture(t *testing.T, walletCount int) *fixture {
	f := &fixture{t: t, now: time.Minute, incarnations: 1}
	f.Tracker = New(Config{Coins: singleCoins{}, WalletCount: walletCount, DeliveryTimeout: time.Second, Now: f.tick})
	return f
}

func (f *fixture) tick() time.Duration {
	f.now += time.Microsecond
	return f.now
}

func (f *fixture) newReply(server int, op string, version checker.Version) *checker.Event {
	return &checker.Event{
		SentAt: checker.ToMicroseconds(f.tick()), Time: checker.ToMicroseconds(f.tick()),
		Server: server, Op: op, Coins: []checker.Version{version}, Incarnations: f.incarnations,
	}
}

func (f *fixture) showReport(server int, version checker.Version, report checker.Report) {
	e := f.newReply(server, "check", version)
	e.Reports = []checker.Report{report}
	f.ObserveReply(e)
}

func (f *fixture) showResult(op string, version checker.Version, result string) {
	e := f.newReply(target, op, version)
	e.Results = []string{result}
	f.ObserveReply(e)
}

func (f *fixture) showVote(server int, tag checker.Tag) {
	f.showReport(server, firstVersion, checker.Report{Generation: 1, Vote: tag})
}

// transfer saves secondVersion on the votes of the first voteCount servers.
func (f *fixture) transfer(voteCount int) {
	for server := range voteCount {
		f.showVote(server, payeeTag)
	}
	f.ObserveSave(1, secondVersion, payeeTag, f.tick())
}

func (f *fixture) expectFractured(expectedOnline, expectedOffline int) {
	f.t.Helper()
	if online, offline, _ := f.CountFractured(); online != expectedOnline || offline != expectedOffline {
		f.t.Errorf("%d online and %d offline coins are fractured, expected %d and %d", online, offline, expectedOnline, expectedOffline)
	}
}

func (f *fixture) expectCauses(expected ...Cause) Fractures {
	f.t.Helper()
	fractures := f.TakeFractures()
	if !slices.EqualFunc(fractures.Healings, expected, func(healing Healing, cause Cause) bool { return healing.Cause == cause }) {
		f.t.Fatalf("healings are %+v, expected the causes %v", fractures.Healings, expected)
	}
	return fractures
}

func TestRestoreFracturesWhatChangedSinceTheSnapshot(t *testing.T) {
	f := newFixture(t, 3)
	snapshot := f.BeginSnapshot()
	f.transfer(25)
	f.LoseData(1<<target, snapshot)
	f.showVote(target, payeeTag) // This is a reply of the killed process.
	f.expectFractured(1, 0)
	f.SetOnline(1, false)
	f.expectFractured(0, 1)

	f.incarnations++
	f.SetOnline(1, true)
	f.now += 3 * time.Second
	f.showResult("fix", secondVersion, "pass")
	f.expectFractured(0, 0)
	if healing := f.expectCauses(HealedByFix).Healings[0]; (healing.At - healing.WokenAt).Round(time.Second) != 3*time.Second {
		t.Errorf("healing is %+v, expected it 3 s after the wallet woke", healing)
	}
}

func TestEachFractureOfACoinHasAHealing(t *testing.T) {
	f := newFixture(t, 1)
	for range 2 {
		f.LoseData(1<<target, nil)
		f.incarnations++
		f.showResult("fix", firstVersion, "pass")
	}
	healings := f.expectCauses(HealedByFix, HealedByFix).Healings
	if last, first := healings[0], healings[1]; last.IsSuperseded || !first.IsSuperseded || first.At > last.FracturedAt {
		t.Errorf("healings are %+v, expected the last one and a superseded one before its fracture", healings)
	}
}

func TestWipeFracturesEveryCoin(t *testing.T) {
	f := newFixture(t, 3)
	f.showVote(target, payeeTag) // The wipe erases this vote.
	f.LoseData(1<<target, nil)
	f.incarnations++
	f.transfer(24)
	f.expectFractured(3, 0)
	f.showVote(target, payeeTag)
	f.showReport(target, checker.Version{1, 1}, checker.Report{Generation: 1, HasNumber: true}) // This coin was not fractured after all.
	f.expectCauses(HealedByTransfer, NotHealed)
}

func TestMissedTransferIsByAFaultOnlyDuringAnOutage(t *testing.T) {
	for _, hasOutage := range []bool{false, true} {
		f := newFixture(t, 3)
		if hasOutage {
			f.BeginOutage(1 << target)
		}
		f.showVote(target, rivalTag)
		f.transfer(24)
		f.expectFractured(0, 0)
		f.now += 2 * time.Second
		f.expectFractured(1, 0)
		f.MarkAudited(0)
		if hasOutage {
			f.expectCauses(HealedUnobserved)
		} else if durations := f.expectCauses().OtherDurations; len(durations) != 1 || durations[0].Round(time.Second) != 2*time.Second {
			t.Errorf("OtherDurations is %v, expected 2 s", durations)
		}
	}
}

func TestReplyRevealsAnUnscheduledLossOfData(t *testing.T) {
	f := newFixture(t, 3)
	f.showResult("ticket", firstVersion, "no_number")
	f.expectCauses(NotHealed)
}

func TestLostVoteIsByAFaultOnlyAfterAnOutageOfItsServer(t *testing.T) {
	for outageServer, expected := range map[int][]Cause{0: nil, target: {HealedByFix}} {
		f := newFixture(t, 3)
		f.transfer(25)
		f.BeginOutage(1 << outageServer)
		f.EndOutage(1 << outageServer)
		f.showResult("ticket", secondVersion, "no_number")
		f.expectFractured(1, 0)
		f.showResult("fix", secondVersion, "pass")
		if otherCount := len(f.expectCauses(expected...).OtherDurations); otherCount != 1-len(expected) {
			t.Errorf("after an outage of server %d, %d fractures have no fault", outageServer, otherCount)
		}
	}
}

func TestIssuerNeitherFracturesAnUnconfirmedCoinNorHealsOne(t *testing.T) {
	f := newFixture(t, 3)
	f.transfer(25)
	f.showResult("ticket", secondVersion, "older")
	f.expectFractured(0, 0)
	f.showResult("ticket", secondVersion, "no_number")
	f.showResult("ticket", secondVersion, "pass")
	f.expectFractured(1, 0)
}

func TestCoinThatAWokenWalletSpendsHealsAsItsCoin(t *testing.T) {
	f := newFixture(t, 3)
	f.SetOnline(0, false)
	f.showReport(target, firstVersion, checker.Report{Generation: 1})
	f.SetOnline(0, true)
	f.transfer(25)
	if healing := f.expectCauses(HealedByTransfer).Healings[0]; healing.WokenAt == 0 {
		t.Errorf("healing is %+v, expected the time at which the payer woke", healing)
	}
}

func TestReorderedReplyDoesNotUndoAFix(t *testing.T) {
	f := newFixture(t, 3)
	f.transfer(23)
	late := f.newReply(target, "check", secondVersion)
	late.Reports = []checker.Report{{Generation: 2, Tag: payeeTag}}
	f.showResult("fix", secondVersion, "pass")
	f.ObserveReply(late)
	f.showVote(23, payeeTag)
	f.expectFractured(0, 0)
}

func TestFixWithALostReplyHealsOnceTheServerShowsTheCoinPassing(t *testing.T) {
	f := newFixture(t, 3)
	f.BeginOutage(1 << target)
	f.transfer(24)
	f.now += 2 * time.Second
	f.expectFractured(1, 0)
	if ids := f.ListNextCoins(target, 64); len(ids) > 0 {
		t.Errorf("a server in an outage is asked about %v", ids)
	}
	f.EndOutage(1 << target)
	f.ObserveFixRequest(&checker.Event{Coins: []checker.Version{secondVersion}})
	for _, report := range []checker.Report{
		{Generation: 2, Tag: payeeTag}, {Generation: 2, Tag: payeeTag, HasNumber: true, IsFenced: true},
		{Generation: 2, Tag: rivalTag, HasNumber: true}, {Generation: 2, Tag: payeeTag, HasNumber: true},
	} {
		if ids := f.ListNextCoins(target, 64); !slices.Equal(ids, []coin.ID{0}) || f.ListNextCoins(0, 64) != nil {
			t.Fatalf("before the report %+v the list is %v, expected coin 0 for server %d", report, ids, target)
		}
		f.showReport(target, checker.Version{}, report)
	}
	f.expectCauses(HealedByFix)
}

func TestListNextCoinsRotatesThroughAllCoins(t *testing.T) {
	f := newFixture(t, 1000)
	f.LoseData(1<<target, nil)
	isListed := map[coin.ID]bool{}
	for range 8 {
		ids := f.ListNextCoins(target, 128)
		if len(ids) > 128 {
			t.Fatalf("the list has %d coins, expected at most 128", len(ids))
		}
		for _, id := range ids {
			isListed[id] = true
		}
	}
	if len(isListed) != 1000 {
		t.Errorf("8 lists have %d distinct coins, expected 1000", len(isListed))
	}
}

func (f *fixture) inspectCoin(server int, report checker.Report) {
	e := f.newReply(server, "check", checker.Version{})
	e.Type, e.Reports = "inspection", []checker.Report{report}
	f.ObserveReply(e)
}

func TestHiddenWalletsAreFollowedByInspectionAlone(t *testing.T) {
	f := newFixture(t, 2)
	f.config.HasHiddenWallets = true
	snapshot, passing := f.BeginSnapshot(), checker.Report{Generation: 2, Tag: payeeTag, HasNumber: true}
	f.transfer(0)
	for server := range coin.ServerIndex(checker.ServerCount) {
		listed := f.ListNextCoins(server, 64)
		f.inspectCoin(int(server), passing)
		if relisted := f.ListNextCoins(server, 64); len(listed) != 1 || len(relisted) != 0 {
			t.Fatalf("server %d is asked about %v and then %v, expected the saved coin once", server, listed, relisted)
		}
	}
	f.LoseData(1<<target, snapshot)
	f.expectFractured(1, 0)
	f.incarnations++
	f.inspectCoin(target, passing)
	f.expectCauses(HealedByFix)
	if !f.MayBeFixed(0) || f.MayBeFixed(1) {
		t.Errorf("MayBeFixed is %t for the lost coin and %t for the other, expected true and false",
			f.MayBeFixed(0), f.MayBeFixed(1))
	}
}

func TestInspectedHealingIsConfirmedWhenItsOwnerKnows(t *testing.T) {
	f := newFixture(t, 1)
	f.LoseData(1<<target, nil)
	f.incarnations++
	f.ObserveFixRequest(&checker.Event{Coins: []checker.Version{firstVersion}})
	f.inspectCoin(target, checker.Report{Generation: 1, HasNumber: true})
	for _, isConfirmed := range []bool{false, true} {
		if count := f.CountUnconfirmed(); count != 1 {
			t.Fatalf("%d coins are unconfirmed, expected 1", count)
		}
		f.now += time.Second
		f.AskOwners(1, func(int, coin.ID) bool { return isConfirmed })
	}
	fractures := f.expectCauses(HealedByFix)
	if len(fractures.Confirmations) != 1 || fractures.Confirmations[0].At < fractures.Healings[0].At+2*time.Second {
		t.Errorf("the fractures are %+v, expected one confirmation 2 s after the healing", fractures)
	}
}

func TestWakeCountsFromTheFirstWakeWithFracturedCoins(t *testing.T) {
	f := newFixture(t, 2)
	for _, isOnline := range []bool{false, true, false} {
		f.SetOnline(0, isOnline)
	}
	f.LoseData(1<<target, nil)
	f.incarnations++
	for _, isOnline := range []bool{true, false, true} {
		f.SetOnline(0, isOnline)
		f.now += time.Second
	}
	f.showResult("fix", firstVersion, "pass")
	wakes := f.TakeFractures().Wakes
	if len(wakes) != 1 || (wakes[0].HealedAt-wakes[0].At).Round(time.Second) != 3*time.Second {
		t.Errorf("the wakes are %+v, expected one of 3 s", wakes)
	}
}

func TestFixDuringACatchUpDoesNotEndTheOutage(t *testing.T) {
	f := newFixture(t, 3)
	f.BeginOutage(1 << target)
	f.EndOutage(1 << target)
	f.showResult("fix", checker.Version{2, 1}, "pass")
	f.now += 2 * time.Second
	f.transfer(24)
	f.now += 2 * time.Second
	f.expectFractured(1, 0)
	f.showResult("fix", secondVersion, "pass")
	f.expectCauses(HealedByFix)
}
