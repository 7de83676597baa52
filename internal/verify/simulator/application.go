package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// application is the programs that use the wallets. It never loses its own state, and it follows docs/wallet.md:
// it stores the restore ID with each key, repeats any request at any time, and credits once for each key.
type application struct {
	world   *world
	wallets []*operationWallet
	orders  []*order
	checker resultChecker
	counts  OperationCounts
	// values is nil if every coin is worth 1. No receive is then all or nothing.
	values coin.ValueTable
	// lastID is the latest operation or restore ID. They are unique among all wallets.
	lastID uint64
	// isSettling means that the faults have ended.
	isSettling bool
}

// order is one wish to pay or mint.
type order struct {
	name         string
	payer, payee *operationWallet
	// request has a key, or else is deferred, with name as its destination.
	request operation.Request
	// isRetired means that the application must not repeat request any more.
	isRetired bool
	// command is the process that runs the deferred request, which has one call at a time, or nil.
	command *operationRun
	// id and offers are the payment, once a send has returned it.
	id     uint64
	offers []client.Offer
	// receives holds each distinct request with which the payee has presented the payment.
	receives []receiveMode
	// restoreIDs holds the payee's at the first use of each key of an all-or-nothing receive. A repayment has none.
	restoreIDs map[string]client.RestoreID
	// isReceiveUnknown means that the payee has answered that a gap may hide such a receive.
	isReceiveUnknown bool
	// hasOnlyTerms means that every receive of the payment is all or nothing, under one key.
	hasOnlyTerms bool
}

// receiveMode is how a payment is presented.
type receiveMode struct {
	key        string
	isDeferred bool
	// hasTerms makes the receive all or nothing.
	hasTerms bool
}

func (app *application) addOrder(payer, payee *operationWallet, request operation.Request, hasKey bool) {
	if payer.run == nil {
		return
	}
	o := &order{name: fmt.Sprint("order-", len(app.orders)), payer: payer, payee: payee, request: request}
	app.startOrder(o, hasKey)
}

// startOrder submits the new order o, whose payer is running.
func (app *application) startOrder(o *order, hasKey bool) {
	o.restoreIDs = map[string]client.RestoreID{}
	if hasKey {
		o.request.Key, o.request.RestoreID = o.name, o.payer.run.client.GetGap().RestoreID
	} else {
		o.request.IsDeferred, o.request.Destination = true, o.name
	}
	app.orders = append(app.orders, o)
	app.submitOrder(o, o.payer)
}

// submitOrder makes or repeats the request of o on a, which is its payer or that one's twin.
func (app *application) submitOrder(o *order, a *operationWallet) {
	// A twin accepts no key that it lacks, and a command is repeated only in the directory that it ran in.
	if o.isRetired || a.isCopy && o.request.Key == "" {
		return
	}
	if o.request.IsDeferred && o.command == a.process {
		return
	}
	o.command = a.process
	a.runRequest(o.request, func(result operation.Result, err error) {
		o.command = nil
		app.checker.checkOrderAnswer(o, result, err)
		if err != nil || o.request.Kind != operation.KindSend {
			return
		}
		if o.request.IsDeferred {
			o.isRetired = true
			app.markReported(a, result.Unreported)
		}
		if o.offers == nil {
			o.id, o.offers = result.ID, deriveOffers(a, result)
			app.checker.checkPaymentAmount(o)
			if app.values != nil && len(o.offers) > 1 && app.world.drawPercent(40) {
				app.cancelFirstCoin(o)
			}
			app.presentPayment(o, o.payee, app.drawReceiveMode(o))
		}
	})
}

// deriveOffers returns the payment of a send's result.
func deriveOffers(a *operationWallet, result operation.Result) []client.Offer {
	offers := result.Offers
	for _, item := range result.Coins {
		tokens := deriveOwnership(a.world.layout.Size, a.index, item.Version).tokens
		offers = append(offers, client.Offer{Version: item.Version, Tokens: tokens, Value: item.Value})
	}
	return offers
}

// drawReceiveMode gives half of the orders only keys, and those have the stronger promise.
func (app *application) drawReceiveMode(o *order) receiveMode {
	modes := []receiveMode{{key: "a-" + o.name}, {key: "a-" + o.name},
		{key: "b-" + o.name}, {}, {}, {isDeferred: true}}
	if o.hasOnlyTerms {
		modes = modes[:1]
	} else if o.id%2 == 0 {
		modes = modes[:3]
	}
	mode := modes[app.world.random.IntN(len(modes))]
	if app.values != nil && o.restoreIDs != nil {
		mode.hasTerms = mode.key != "b-"+o.name && (mode.key != "" || app.world.drawPercent(70))
	}
	return mode
}

// presentPayment receives the payment of o in a, which is its payee or that one's twin.
func (app *application) presentPayment(o *order, a *operationWallet, mode receiveMode) {
	if o.offers == nil {
		return
	}
	if !slices.Contains(o.receives, mode) {
		o.receives = append(o.receives, mode)
	}
	var payment []byte
	for _, offer := range o.offers {
		app.world.checker.authorize(offer.Version, o.payer.index, a.index)
		payment = fmt.Append(payment, offer.Version)
	}
	request := operation.Request{Kind: operation.KindReceive, Key: mode.key,
		IsDeferred: mode.isDeferred, Offers: o.offers, Payment: payment}
	if mode.hasTerms && !app.addTerms(&request, o, mode) {
		return
	}
	a.runRequest(request, func(result operation.Result, err error) {
		if mode.hasTerms && app.checker.checkRefusal(o, a, err) {
			return
		}
		if !app.checker.checkError(err) || result.HasPendingCoins() {
			return
		}
		app.checker.creditReceive(a, mode, result)
		if mode.hasTerms {
			app.checker.checkKeptAmount(a, request, result)
			app.deliverRepayment(o, a, result)
		}
		app.markReported(a, result.Unreported)
	})
}

// markReported ends the deferred operations ids, unless the program is killed after its output.
func (app *application) markReported(a *operationWallet, ids []uint64) {
	if len(ids) == 0 || !app.isSettling && app.world.drawPercent(30) {
		return
	}
	a.runCall(func(m *operation.Machine, wake func()) *operation.Call { return m.StartMarkReported(ids, wake) },
		func(_ operation.Result, err error) { app.checker.checkError(err) })
}

// cancelPayment takes back the payment of o in a, which is its payer or that one's twin.
func (app *application) cancelPayment(o *order, a *operationWallet, key string) {
	if o.offers == nil {
		return
	}
	a.runRequest(operation.Request{Kind: operation.KindCancel, PaymentID: o.id, Key: key},
		func(result operation.Result, err error) {
			if !errors.Is(err, operation.ErrNotFound) && app.checker.checkError(err) {
				app.checker.creditCancel(a, o, result)
			}
		})
}

// transferToSelf runs a rotate or a cancel of all coins. Its result credits nothing.
func (app *application) transferToSelf(a *operationWallet, request operation.Request) {
	a.runRequest(request, func(result operation.Result, err error) {
		if app.checker.checkError(err) {
			app.markReported(a, result.Unreported)
		}
	})
}

func (app *application) resume(a *operationWallet, isDeferred bool) {
	app.world.logf("%v (copy: %t) resumes, deferred: %t", a.index, a.isCopy, isDeferred)
	start := func(m *operation.Machine, wake func()) *operation.Call {
		return m.StartResume(isDeferred, time.Time{}, wake)
	}
	a.runCall(start, func(result operation.Result, err error) {
		if app.checker.checkError(err) {
			app.checker.creditResume(a, result)
			app.markReported(a, result.Unreported)
		}
	})
}

// retireOrders ends the repeats of the orders of payer for which isAffected is true.
func (app *application) retireOrders(payer *operationWallet, isAffected func(*order) bool) {
	for _, o := range app.orders {
		o.isRetired = o.isRetired || o.payer == payer && isAffected(o)
	}
}

// restoreWallet returns a to its image. A command without a key has no promise across that.
func (app *application) restoreWallet(a *operationWallet) {
	app.world.logf("%v is restored", a.index)
	app.retireOrders(a, func(o *order) bool { return o.request.Key == "" })
	a.restoreFrom(a.image)
	app.counts[countRestore]++
}

// acknowledgeGap is the operator's statement that no request from before the gap of a will be repeated.
func (app *application) acknowledgeGap(a *operationWallet) {
	if a.run == nil {
		return
	}
	id := a.run.client.GetGap().RestoreID
	app.retireOrders(a, func(o *order) bool { return o.request.Key != "" && o.request.RestoreID != id })
	// The operator first lets the running requests end.
	a.crash()
	a.open()
	_ = a.run.client.AcknowledgeGap(id) // The crash may have lost that gap.
}
