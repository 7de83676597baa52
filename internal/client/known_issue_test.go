package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The tests of this file are expected failures: each asserts that an issue of docs/known-issues.md still shows.
const fixedIssueHint = "if that is fixed, remove the known issue"

// measurePeakTransferCount returns the most transfers that await their votes at once in an overload, while the wallet
// receives transferCount full transfers in payments of transfersPerPayment.
func measurePeakTransferCount(t *testing.T, transferCount, transfersPerPayment int) (peakCount int) {
	f := startOverloadedFleet(t, true)
	countsByTime := map[time.Duration]int{}
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		reply.Load.NeedsAdmission = true
		if server == fakeTarget && request.Op == wire.OpVote {
			countsByTime[f.now]++
			peakCount = max(peakCount, countsByTime[f.now])
		}
		return true
	}
	for index := 0; index < transferCount; index += transfersPerPayment {
		f.receiveCoins(firstReceivedCoin+1+coin.ID(index*transfer.MaxCoins), transfersPerPayment*transfer.MaxCoins)
	}
	f.runFor(2 * time.Second)
	f.requireOwnedCount(2 + transferCount*transfer.MaxCoins)
	return peakCount
}

func TestPaymentOfSeveralTransfersExceedsTheWindowOfAnOverload(t *testing.T) {
	const transferCount, overloadWindow = 1 + transfer.MaxWindow, 2
	if count := measurePeakTransferCount(t, transferCount, 1); count != overloadWindow {
		t.Errorf("separate payments ran %d transfers at once, expected %d", count, overloadWindow)
	}
	if count := measurePeakTransferCount(t, transferCount, transferCount); count != transfer.MaxWindow {
		t.Errorf("one payment ran %d transfers at once, expected %d; %s", count, transfer.MaxWindow, fixedIssueHint)
	}
}

// A rival wins generation 1 while the wallet's receive is pending, and then pays the coin to the wallet, which rotates
// it. A receive that may repay has a salted memo, so the rotation's memo has no exact tenure.
func TestPendingReceiveIsUncertainOnceASaltedCoinIsRotated(t *testing.T) {
	const id = 7
	for mayRepay, expectedFate := range map[bool]ledger.Fate{false: 0, true: FateUncertain} {
		f := &rejectionRecorder{fakeFleet: startFakeFleet(t, 1)}
		entries, config := f.client.GetEntries(), f.client.engine.Config
		f.client.Close()
		config.Driver = f
		f.client = New(config, slices.Values(entries))
		f.client.Start()
		outageEnd := f.now + time.Minute
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op != wire.OpVote || request.Coins[0].Generation != 1 {
				return true
			}
			reply.Reports[0] = quorum.Report{Record: quorum.Record{Generation: 4, Tag: otherTag}}
			return f.now >= outageEnd
		}
		ignoreResults := func([]TransferResult, error) {}
		f.client.RunLocked(func(locked Locked) { locked.Receive(buildOffers(id, 1), "first", 0, ignoreResults) })
		f.runFor(time.Second)
		f.client.RunLocked(func(locked Locked) {
			locked.ReceiveReserving(buildOffers(id, 2), nil, Requester{Key: "second", MayRepay: mayRepay}, 0, ignoreResults)
		})
		f.runFor(time.Second)
		f.client.Rotate([]coin.ID{id}, 0, 0, ignoreResults)
		f.runFor(time.Second)
		if held, _ := f.client.GetHolding(id); held.Generation != 4 || len(f.rejections) > 0 {
			t.Fatalf("mayRepay = %t: the generation is %d with %d rejections, expected 4 with none",
				mayRepay, held.Generation, len(f.rejections))
		}
		f.runFor(2 * time.Minute)
		f.requireOwnedCount(2)
		if len(f.rejections) != 1 || f.rejections[0].Fate != expectedFate {
			t.Errorf("mayRepay = %t: the rejections are %+v, expected one with fate %d; %s",
				mayRepay, f.rejections, expectedFate, fixedIssueHint)
		}
	}
}

// countProbes returns the checks of a repair whose first silentRelayCount relays drop its ticket requests.
// The servers drop those checks too, as in an overload.
func countProbes(t *testing.T, silentRelayCount int) (probeCount int) {
	f := startFakeFleet(t, 2)
	var silentRelays quorum.Set
	hasNotice, hasReachedRelay := false, false
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch request.Op {
		case wire.OpPoll:
			addRecovery(request, reply, 2, 0)
			if !request.Poll.IsBackup && request.Poll.Busy == 0 {
				hasNotice, reply.Notice.Repairs = true, []wire.RepairNotice{{ID: 1, Target: fakeTarget}}
			}
		case wire.OpCollect:
			if silentRelays.Len() < silentRelayCount {
				silentRelays = silentRelays.With(server)
			}
			hasReachedRelay = hasReachedRelay || !silentRelays.Has(server)
			reply.Collect = &wire.CollectReply{Wait: time.Second}
			return !silentRelays.Has(server)
		case wire.OpCheck:
			if hasNotice && len(request.Coins) == 1 {
				probeCount++
				return false
			}
		default:
		}
		return true
	}
	for !hasReachedRelay && f.now < time.Hour {
		f.runFor(fakeRoundTrip)
	}
	if !hasReachedRelay {
		t.Fatalf("the repair reached no relay after %d silent ones", silentRelays.Len())
	}
	f.runFor(2 * time.Second)
	return probeCount
}

func TestTwoSilentRelaysMakeARepairProbeAllServers(t *testing.T) {
	if count := countProbes(t, 1); count != 0 {
		t.Errorf("one silent relay caused %d probes, expected 0", count)
	}
	if count := countProbes(t, 2); count <= coin.MaxServers {
		t.Errorf("two silent relays caused %d probes, expected over %d; %s", count, coin.MaxServers, fixedIssueHint)
	}
}

// measureUndecidedDelay returns how long a payment stays pending after its votes have ceased to be split, beside
// undecidableCount payments of the same wallet. The windows for undecided transfers have room for one of them.
func measureUndecidedDelay(t *testing.T, undecidableCount int) time.Duration {
	const paymentSize = 32
	splitEnd := firstReceivedCoin + coin.ID((undecidableCount+1)*paymentSize)
	f, limiter := startUndecidedPayments(t, 0, 0, func(id coin.ID) bool { return id < splitEnd })
	for _, kind := range []capacity.WindowKind{capacity.WindowLargeUndecided, capacity.WindowSmallUndecided} {
		limiter.AcquireCoins(kind, kind.GetCapacity()-paymentSize, nil)
	}
	for id := coin.ID(firstReceivedCoin); id < splitEnd; id += paymentSize {
		f.receiveCoins(id, paymentSize)
		f.runFor(2 * fakeRoundTrip)
	}
	f.runFor(3 * time.Second)
	f.requireOwnedCount(1)
	splitEnd -= paymentSize
	decidableAt := f.now
	for f.client.GetBalance().Owned == 1 && f.now < decidableAt+5*time.Minute {
		f.runFor(fakeRoundTrip)
	}
	f.requireOwnedCount(1 + paymentSize)
	return f.now - decidableAt
}

func TestUndecidablePaymentsDelayAnotherOfTheirWallet(t *testing.T) {
	const limit = 3 * transfer.MaxRetryInterval
	if delay := measureUndecidedDelay(t, 0); delay > limit {
		t.Errorf("the only payment took %v, expected at most %v", delay, limit)
	}
	if delay := measureUndecidedDelay(t, 16); delay <= limit {
		t.Errorf("the payment took %v, expected over %v; %s", delay, limit, fixedIssueHint)
	}
}

// isSavedOnSlowServers reports whether a payment of one coin is saved within 5 minutes on exactly a payment quorum.
// promptCount of its servers answer at once, and the others after 45 s.
func isSavedOnSlowServers(t *testing.T, promptCount int) bool {
	f := startFakeFleet(t, 1)
	running, replyDelay := quorum.Size(f.client.engine.Size.PaymentQuorum()).All(), 45*time.Second
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		f.queueDelay, reply.Notice.Serving = 0, running
		if int(server) >= promptCount {
			f.queueDelay = replyDelay
		}
		confirmVotes(request, reply)
		return running.Has(server)
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(5 * time.Minute)
	isSaved := f.client.GetBalance().Owned == 2
	replyDelay = 0
	f.runFor(2 * time.Minute)
	f.requireOwnedCount(2)
	return isSaved
}

func TestSmallPaymentIgnoresLateRepliesBesideTwoPromptServers(t *testing.T) {
	if !isSavedOnSlowServers(t, 3) {
		t.Error("with 3 prompt servers the payment is pending, expected it to be saved")
	}
	if isSavedOnSlowServers(t, 2) {
		t.Errorf("with 2 prompt servers the payment is saved, expected it to be pending; %s", fixedIssueHint)
	}
}
