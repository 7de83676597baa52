package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

func TestValueIsConservedAndEachRepaymentIsPaidOnce(t *testing.T) {
	runOperationSeeds(t, RunRepayments, (*operationSeedCount+1)/2, countEqualSalts)
}

var priceMode = receiveMode{key: "receive", hasTerms: true}

// sendOverpayment returns an order of 6 for wallet A, whose payment has two coins and is worth 7.
func sendOverpayment(app *application) *order {
	payer := app.wallets[walletP]
	o := &order{name: "order", payer: payer, payee: app.wallets[walletA]}
	o.restoreIDs = map[string]client.RestoreID{priceMode.key: 0}
	o.request = operation.Request{Kind: operation.KindSend, Count: 6, MaxAmount: 7, Key: o.name}
	app.isSettling = true
	payer.runRequest(o.request, func(result operation.Result, _ error) {
		o.id, o.offers = result.ID, deriveOffers(payer, result)
	})
	app.world.runFor(time.Second)
	app.orders = append(app.orders, o)
	return o
}

// crashDuringReceive overpays wallet A, after the payer has taken one coin back if isRefund. A crashes
// during the commit commitNumber of its receive. It reports whether the receive had that many commits.
func crashDuringReceive(app *application, isRefund bool, commitNumber int) (hasCrashed bool) {
	o, payee := sendOverpayment(app), app.wallets[walletA]
	if isRefund {
		app.cancelFirstCoin(o)
		app.world.runFor(time.Second)
	}
	payee.appendsUntilCrash = commitNumber
	app.presentPayment(o, payee, priceMode)
	app.world.runFor(time.Second)
	hasCrashed, payee.appendsUntilCrash = payee.run == nil, 0
	payee.open()
	// A rotate of every coin that is not reserved must leave the repayment intact.
	for _, id := range coinIDs[:firstKeyCoinIndex+2] {
		rotation := operation.Request{Kind: operation.KindRotate, IDs: []coin.ID{id}}
		payee.runRequest(rotation, func(operation.Result, error) {})
	}
	return hasCrashed
}

func TestRepaymentSurvivesACrashAtEveryCommit(t *testing.T) {
	for countIndex, isRefund := range map[int]bool{countChange: false, countRefund: true} {
		commitNumber := 1
		for hasCrashed := true; hasCrashed; commitNumber++ {
			hasCrashed = false
			// The seed decides whether the interrupted commit is durable.
			for seed := range uint64(6) {
				result, counts := runApplication(seed, nil, valueTable, func(app *application, _ *generator) {
					hasCrashed = crashDuringReceive(app, isRefund, commitNumber) || hasCrashed
				})
				if result.Err != nil || counts[countIndex] == 0 {
					t.Fatalf("seed %d, commit %d: error is %v with %d of %q, expected none and at least 1",
						seed, commitNumber, result.Err, counts[countIndex], OperationCountNames[countIndex])
				}
			}
		}
		if commitNumber < 5 {
			t.Errorf("the receive crashed at %d commits, expected its intents, coins and settlement", commitNumber-2)
		}
	}
}

// repeatInEarlierState presents an overpayment to wallet A, and then to an earlier state of A that has
// minted a coin for other change. That state runs beside A if isTwin, and has then searched before the payment.
// The network loses the requests of the repeat for lossTime.
func repeatInEarlierState(app *application, isTwin, isAcknowledged, hasSearched bool, lossTime time.Duration) {
	o, a := sendOverpayment(app), app.wallets[walletA]
	earlier := a
	if isTwin {
		a.startTwin(a.image)
		earlier = a.twin
		earlier.scan()
		app.world.runFor(time.Second)
	}
	app.presentPayment(o, a, priceMode)
	app.world.runFor(time.Second)
	if !isTwin {
		app.restoreWallet(a)
		app.world.runFor(time.Second)
	}
	if isAcknowledged {
		app.acknowledgeGap(earlier)
	}
	if hasSearched {
		earlier.scan()
	}
	mint := operation.Request{Kind: operation.KindMint, Count: 1}
	earlier.runRequest(mint, func(_ operation.Result, err error) { app.checker.checkError(err) })
	app.world.runFor(time.Second)
	servers := app.world.layout.Size.All()
	if lossTime > 0 {
		app.world.execute(new(drop(kindWalletRequest, servers, servers)))
	}
	app.presentPayment(o, earlier, priceMode)
	if lossTime > 0 {
		app.world.executeAll([]Step{wait(lossTime), healNetwork()})
	}
	app.world.runFor(time.Second)
}

func TestCopyWithoutAGapPaysNoSecondChangeAfterALostBallot(t *testing.T) {
	result, counts := runApplication(1, nil, valueTable, func(app *application, _ *generator) {
		repeatInEarlierState(app, true, true, false, 50*time.Millisecond)
	})
	if result.Err != nil || counts[countChange] == 0 || counts[countWithheldRepayment] == 0 {
		t.Errorf("error is %v with the counts %v, expected none, one change and one withheld", result.Err, counts)
	}
}

// startSnapshotWithOtherChange starts a snapshot of wallet A, which then mints a coin and so selects other change.
func startSnapshotWithOtherChange(app *application) (original, snapshot *operationWallet) {
	original = app.wallets[walletA]
	original.startSnapshot(original.takeImage())
	mint := operation.Request{Kind: operation.KindMint, Count: 1}
	original.twin.runRequest(mint, func(_ operation.Result, err error) { app.checker.checkError(err) })
	app.world.runFor(time.Second)
	return original, original.twin
}

func TestConcurrentCopiesPayChangeAtMostOnce(t *testing.T) {
	changeCount := 0
	for seed := range uint64(30) {
		result, counts := runApplication(seed, nil, valueTable, func(app *application, _ *generator) {
			o := sendOverpayment(app)
			original, snapshot := startSnapshotWithOtherChange(app)
			app.presentPayment(o, original, priceMode)
			app.presentPayment(o, snapshot, priceMode)
			app.world.runFor(10 * time.Second)
		})
		if result.Err != nil || counts[countEqualSalts] > 0 || counts[countWithheldRepayment] == 0 {
			t.Fatalf("seed %d: error is %v with the counts %v, expected none, and a withheld change", seed,
				result.Err, counts)
		}
		changeCount += counts[countChange]
	}
	if changeCount == 0 {
		t.Error("no copy paid the change in any seed, expected it of a copy that wins every coin")
	}
}

// Only the replies to the second copy of each ballot arrive, and those show that the servers had the record.
func TestDuplicatingNetworkWithholdsNoChange(t *testing.T) {
	for seed := range uint64(20) {
		result, counts := runApplication(seed, nil, valueTable, func(app *application, _ *generator) {
			o, servers := sendOverpayment(app), app.world.layout.Size.All()
			app.world.network.duplicatePercent, app.world.network.jitter = 100, 8*time.Millisecond
			app.world.execute(new(drop(kindWalletReply, servers, servers)))
			app.presentPayment(o, app.wallets[walletA], priceMode)
			app.world.executeAll([]Step{wait(150 * time.Millisecond), healNetwork(), wait(time.Second)})
		})
		if result.Err != nil || counts[countChange] == 0 {
			t.Fatalf("seed %d: error is %v with the counts %v, expected none, and change", seed, result.Err, counts)
		}
	}
}

// This is an expected failure: two copies draw the same salt for a coin with the probability 1/coin.SaltCount.
// The test gives the snapshot's stored intents the memos of the original.
func TestCopiesWithEqualSaltsBothPayChange(t *testing.T) {
	result, counts := runApplication(1, nil, valueTable, func(app *application, _ *generator) {
		o, servers := sendOverpayment(app), app.world.layout.Size.All()
		original, snapshot := startSnapshotWithOtherChange(app)
		app.presentPayment(o, original, priceMode)
		app.world.runFor(time.Second)
		app.world.execute(new(drop(kindWalletRequest, servers, servers)))
		app.presentPayment(o, snapshot, priceMode)
		app.world.runFor(50 * time.Millisecond)
		snapshot.crash()
		intents := snapshot.batches[len(snapshot.batches)-1]
		for _, entry := range slices.Concat(original.batches...) {
			for index := range intents {
				if entry.Kind == client.EntryIntent && intents[index].Version == entry.Version {
					intents[index].Memo = entry.Memo
				}
			}
		}
		app.world.execute(new(healNetwork()))
		snapshot.open()
		app.presentPayment(o, snapshot, priceMode)
		app.world.runFor(time.Second)
	})
	if result.Err != nil || counts[countEqualSalts] == 0 {
		t.Errorf("error is %v with the counts %v, expected a second change; if that is fixed, remove the known issue",
			result.Err, counts)
	}
}

func TestForgottenReceivePaysNoSecondChange(t *testing.T) {
	for name, test := range map[string]struct {
		isTwin, isAcknowledged, hasSearched bool
		expectedCount                       int
	}{
		"open gap":                 {true, false, false, countForgottenReceive},
		"unfinished search":        {false, true, false, countForgottenReceive},
		"finished search":          {false, true, true, countWithheldRepayment},
		"receive after the search": {true, true, false, countWithheldRepayment},
	} {
		result, counts := runApplication(1, nil, valueTable, func(app *application, _ *generator) {
			repeatInEarlierState(app, test.isTwin, test.isAcknowledged, test.hasSearched, 0)
		})
		if result.Err != nil || counts[countChange] == 0 || counts[test.expectedCount] == 0 {
			t.Errorf("%s: error is %v with the counts %v, expected none, and change and %q", name, result.Err, counts,
				OperationCountNames[test.expectedCount])
		}
	}
}
