package simulator

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// valueTable gives wallet P coins of 5, 2 and 2. The coin of wallet A and the unminted one are worth 1.
var valueTable = coin.ValueTable{
	{First: coinIDs[0], Last: coinIDs[0], Value: 5},
	{First: coinIDs[1], Last: coinIDs[1], Value: 2},
	{First: getKeyCoin(walletP), Last: getKeyCoin(walletP), Value: 2},
}

// RunRepayments is [RunOperations] with coins of several values. Payers overpay and
// take back parts of payments, and payees ask for a price, or for all or nothing.
func RunRepayments(seed uint64, log io.Writer) (Result, OperationCounts) {
	return runApplication(seed, log, valueTable, (*application).runRandomMoves)
}

// getValue returns what coin id is worth.
func (app *application) getValue(id coin.ID) coin.Value {
	value, _ := app.values.FindValue(id)
	return value
}

// assignValues gives base, which has not run an operation, the application's values.
func (app *application) assignValues(base *wallet) {
	base.fleet.SetValueTable(app.values)
	for _, batch := range base.batches {
		for index := range batch {
			if batch[index].Kind == client.EntrySaved {
				batch[index].Value = app.getValue(batch[index].Version.Coin)
			}
		}
	}
}

// runRepaymentMove makes a request that only RunRepayments has.
func (app *application) runRepaymentMove(g *generator, a *operationWallet) {
	switch draw := g.random.IntN(10); {
	case draw < 8:
		amount := choose(g, 1, 1, 3, 3, 4, 6, 8)
		request := operation.Request{Kind: operation.KindSend, Count: amount, MaxAmount: amount + choose(g, 0, 1, 9, 9)}
		other := app.wallets[1-a.index]
		app.addOrder(a, choose(g, a, other, other, other), request, true)
	case draw < 9:
		app.settleReceives(drawCopy(g, a))
	default:
		app.settleReceives(a)
		app.settleReceives(a)
	}
}

// receiveInSnapshot overpays a, and presents the payment under one key to a and to a snapshot of it, at once or
// in turn. The snapshot has no gap, so it would pay any forgotten order again. It gets one when the move ends.
func (app *application) receiveInSnapshot(g *generator, a *operationWallet) {
	payer, image := app.wallets[1-a.index], a.takeImage()
	if payer.run == nil {
		return
	}
	o := &order{name: fmt.Sprint("order-", len(app.orders)), payer: payer, payee: a, hasOnlyTerms: true}
	o.request = operation.Request{Kind: operation.KindSend, Count: choose(g, 1, 3, 4, 6), MaxAmount: 9}
	app.startOrder(o, true)
	app.world.runFor(g.drawDuration(choose(g, 5*time.Millisecond, 30*time.Millisecond)))
	if o.offers == nil {
		return
	}
	a.startSnapshot(choose(g, image, image, image, a.takeImage()))
	app.counts[countSnapshotReceive]++
	servers, isLossy := g.size.All(), g.random.IntN(2) == 0
	if isLossy {
		app.world.execute(new(drop(choose(g, kindWalletRequest, kindWalletReply), servers, servers)))
	}
	app.presentPayment(o, a.twin, app.drawReceiveMode(o))
	if isLossy {
		app.world.executeAll([]Step{wait(10 * time.Millisecond), healNetwork()})
	}
	app.world.runFor(g.drawDuration(2 * time.Second))
	a.startTwin(a.twin.takeImage())
}

func (app *application) settleReceives(a *operationWallet) {
	start := func(m *operation.Machine, wake func()) *operation.Call { return m.StartSettlement(time.Time{}, wake) }
	a.runCall(start, func(_ operation.Result, err error) { app.checker.checkError(err) })
}

// cancelFirstCoin makes the payer of o race its payee for one coin of the payment.
func (app *application) cancelFirstCoin(o *order) {
	request := operation.Request{Kind: operation.KindCancel, IDs: []coin.ID{o.offers[0].Coin}}
	o.payer.runRequest(request, func(_ operation.Result, err error) {
		if !errors.Is(err, client.ErrNotOwned) {
			app.checker.checkError(err)
		}
	})
}

// addTerms makes request, which presents o in mode, all or nothing. Most such requests also have a price.
// It reports false if the payee is down at the first use of a key, whose restore ID the application then lacks.
func (app *application) addTerms(request *operation.Request, o *order, mode receiveMode) bool {
	request.IsAllOrNothing = true
	if o.id%4 != 0 {
		request.Price = o.request.Count
	}
	if _, isKnown := o.restoreIDs[mode.key]; !isKnown && o.payee.run != nil {
		o.restoreIDs[mode.key] = o.payee.run.client.GetGap().RestoreID
	}
	restoreID, isKnown := o.restoreIDs[mode.key]
	request.RestoreID = restoreID
	return isKnown
}

// deliverRepayment hands the change or refund in result, from a, to the payer of o.
func (app *application) deliverRepayment(o *order, a *operationWallet, result operation.Result) {
	send := result.RepaymentSend
	if send == nil || slices.ContainsFunc(app.orders, func(other *order) bool { return other.id == send.ID }) {
		return
	}
	repayment := &order{
		name: fmt.Sprint("repayment-", len(app.orders)), payer: o.payee, payee: o.payer, isRetired: true,
		id: send.ID, offers: deriveOffers(a, operation.Result{Coins: send.Coins}),
	}
	app.orders = append(app.orders, repayment)
	app.presentPayment(repayment, repayment.payee, app.drawReceiveMode(repayment))
}
