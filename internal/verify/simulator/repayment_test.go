package simulator

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

func TestValueIsConservedAndEachRepaymentIsPaidOnce(t *testing.T) {
	runOperationSeeds(t, RunRepayments, (*operationSeedCount+1)/2, countLimit)
}

// crashDuringReceive pays wallet A 6 with coins worth 7, after the payer has taken one back if isRefund. A crashes
// during the commit commitNumber of its receive. It reports whether the receive had that many commits.
func crashDuringReceive(app *application, isRefund bool, commitNumber int) (hasCrashed bool) {
	payer, payee := app.wallets[walletP], app.wallets[walletA]
	o := &order{name: "order", payer: payer, payee: payee, restoreIDs: map[string]client.RestoreID{}}
	o.request = operation.Request{Kind: operation.KindSend, Count: 6, MaxAmount: 7, Key: o.name}
	app.isSettling = true
	payer.runRequest(o.request, func(result operation.Result, _ error) {
		o.id, o.offers = result.ID, deriveOffers(payer, result)
	})
	app.world.runFor(time.Second)
	if isRefund {
		app.cancelFirstCoin(o)
		app.world.runFor(time.Second)
	}
	app.orders, payee.appendsUntilCrash = append(app.orders, o), commitNumber
	app.presentPayment(o, payee, receiveMode{key: "receive", hasTerms: true})
	app.world.runFor(time.Second)
	hasCrashed, payee.appendsUntilCrash = payee.run == nil, 0
	payee.open()
	// A rotate of every coin that is not reserved must leave the repayment intact.
	for _, id := range coinIDs[:firstKeyCoinIndex+2] {
		payee.runRequest(operation.Request{Kind: operation.KindRotate, IDs: []coin.ID{id}}, func(operation.Result, error) {})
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
