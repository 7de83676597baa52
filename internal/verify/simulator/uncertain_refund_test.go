package simulator

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// countRepaymentsAfterCrash crashes wallet A after it has stored a receive and before a ballot arrives. The payer then
// takes the first coin back, and rotates it if isRotated. A has neither a copy nor a gap when it repeats the receive.
func countRepaymentsAfterCrash(t *testing.T, isRotated bool) OperationCounts {
	t.Helper()
	result, counts := runApplication(1, nil, valueTable, func(app *application, _ *generator) {
		o, servers := sendOverpayment(app), app.world.layout.Size.All()
		app.world.execute(new(drop(kindWalletRequest, servers, servers)))
		app.presentPayment(o, o.payee, priceMode)
		app.world.runFor(50 * time.Millisecond)
		o.payee.crash()
		app.world.execute(new(healNetwork()))
		app.cancelFirstCoin(o)
		app.world.runFor(time.Second)
		if isRotated {
			rotation := operation.Request{Kind: operation.KindRotate, IDs: []coin.ID{o.offers[0].Coin}}
			o.payer.runRequest(rotation, func(_ operation.Result, err error) { app.checker.checkError(err) })
			app.world.runFor(time.Second)
		}
		o.payee.open()
		app.presentPayment(o, o.payee, priceMode)
		app.world.runFor(time.Second)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return counts
}

func TestRestartedWalletRefundsWhileTheServersShowTheRival(t *testing.T) {
	counts := countRepaymentsAfterCrash(t, false)
	if counts[countRefund] == 0 || counts[countWithheldRepayment] > 0 {
		t.Errorf("the counts are %v, expected a refund, and none withheld", counts)
	}
}

func TestRestartedWalletRefundsAfterACoinHasMovedOn(t *testing.T) {
	counts := countRepaymentsAfterCrash(t, true)
	if counts[countRefund] == 0 || counts[countWithheldRepayment] > 0 {
		t.Errorf("the counts are %v, expected a refund, and none withheld", counts)
	}
}
