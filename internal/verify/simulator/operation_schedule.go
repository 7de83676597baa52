package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// The indexes of OperationCounts.
const (
	countCredit = iota
	countRequiredReport
	countRepeatedOrder
	countForgottenKey
	countReportOfCopy
	countResumedReport
	countKeyWait
	countWalletCrash
	countRestore
	countTwin
	// Only RunRepayments reaches the counts from here on.
	countOverpayment
	countChange
	countRefund
	countRefusedChange
	countForgottenReceive
	countWithheldRepayment
	countSnapshotReceive
	// countEqualSalts is a known issue, and rare.
	countEqualSalts
	countLimit
)

// OperationCounts says how often [RunOperations] reached each of OperationCountNames.
type OperationCounts [countLimit]int

// OperationCountNames describes each element of OperationCounts.
var OperationCountNames = [countLimit]string{
	"coin reported as saved", "received coin with its report", "repeated send or mint", "forgotten key refused",
	"transfer of a copy reported under its key", "receive reported by a resume", "wait for a key",
	"wallet crash", "wallet restored", "copy started",
	"overpayment", "change", "refund", "receive refused for lack of change", "forgotten receive refused",
	"repayment withheld", "receive repeated by a copy without a gap", "repayment by two copies with equal salts",
}

// settleTimeout is how long the last repeats may take. The fleet is healthy by then.
const settleTimeout = 4 * operationTimeout

// RunOperations runs the application of seed: wallets that pay, mint, receive, cancel, rotate and resume through
// operation.Machine, while they crash, are restored and copied, and while the network and servers fail.
// Every check of [Run] applies too. If log is not nil, it receives every request, answer and message.
func RunOperations(seed uint64, log io.Writer) (Result, OperationCounts) {
	return runApplication(seed, log, nil, (*application).runRandomMoves)
}

// runApplication calls runMoves with two open wallets whose coins have values, and then settles.
func runApplication(seed uint64, log io.Writer, values coin.ValueTable, runMoves func(*application, *generator),
) (result Result, counts OperationCounts) {
	g := &generator{random: rand.New(rand.NewPCG(seed, 3)), size: 5}
	layout := Layout{Size: g.size, WalletCount: 2, HasKeyCoins: true}
	image, err := getFleetImage(layout)
	if err != nil {
		return Result{Err: err}, counts
	}
	w := newWorld(layout, seed, log)
	app := &application{world: w, values: values}
	app.checker = resultChecker{
		application: app, creditors: map[coin.Version]string{}, repayments: map[coin.Version]repayment{},
		operationIDs: map[string]uint64{}, deferredSends: map[string]uint64{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			w.fail(ErrSafety, "panic: %v\n%s", cause, debug.Stack())
		}
		result, counts = Result{Err: w.err, Digest: w.digest, Duration: w.queue.now, Coverage: w.coverage}, app.counts
	}()
	w.ignoresExpectations = true
	w.startFrom(image)
	for _, base := range w.wallets {
		app.assignValues(base)
		app.wallets = append(app.wallets, newOperationWallet(app, base))
		app.wallets[base.index].open()
	}
	runMoves(app, g)
	app.settle()
	return result, counts
}

func (app *application) runRandomMoves(g *generator) {
	forgets := g.random.IntN(3) > 0
	for range 10 + g.random.IntN(50) {
		if forgets && app.values != nil && g.random.IntN(15) == 0 {
			app.receiveInSnapshot(g, choose(g, app.wallets...))
		}
		app.runRandomMove(g, forgets)
		app.world.runFor(g.drawDuration(choose(g, 0, time.Millisecond, 5*time.Millisecond,
			20*time.Millisecond, 100*time.Millisecond)))
	}
}

// runRandomMove makes one request or fault. Only with forgets does it restore or copy a wallet.
func (app *application) runRandomMove(g *generator, forgets bool) {
	a := choose(g, app.wallets...)
	switch draw := g.random.IntN(100); {
	case app.values != nil && (draw < 15 || draw >= 17 && draw < 27):
		app.runRepaymentMove(g, a)
	case draw < 15:
		request := operation.Request{Kind: operation.KindSend, Count: choose(g, 1, 1, 2)}
		app.addOrder(a, choose(g, a, app.wallets[1-a.index], app.wallets[1-a.index]), request, g.random.IntN(4) > 0)
	case draw < 17:
		app.addOrder(a, a, operation.Request{Kind: operation.KindMint, Count: 1}, true)
	case draw < 55 && len(app.orders) > 0:
		app.repeatRandomRequest(g, choose(g, app.orders[max(len(app.orders)-4, 0):]...))
	case draw < 62:
		isDeferred := g.random.IntN(2) == 0
		a.hasPlainResume = a.hasPlainResume || !isDeferred
		app.resume(drawCopy(g, a), isDeferred)
	case draw < 68:
		request := operation.Request{Kind: choose(g, operation.KindRotate, operation.KindRotate, operation.KindCancel)}
		request.TakesRestored = request.Kind == operation.KindRotate && a.hasForgotten
		request.IsDeferred = g.random.IntN(2) == 0
		app.transferToSelf(drawCopy(g, a), request)
	case draw < 78:
		app.crashOrOpen(g, drawCopy(g, a))
	case draw < 90 && forgets:
		app.runRandomRestore(g, a)
	default:
		move := choose(g, (*generator).drawLinkRule, (*generator).drawPartition, (*generator).drawDegradation,
			(*generator).drawHeal, (*generator).drawHeal, (*generator).drawCrash)
		app.world.executeAll(move(g))
	}
	for _, a := range app.wallets {
		if g.random.IntN(2) == 0 {
			drawCopy(g, a).open()
		}
	}
}

// drawCopy returns a or its twin.
func drawCopy(g *generator, a *operationWallet) *operationWallet {
	if a.twin != nil && g.random.IntN(3) == 0 {
		return a.twin
	}
	return a
}

func (app *application) repeatRandomRequest(g *generator, o *order) {
	for range choose(g, 1, 1, 2, 3) {
		switch draw := g.random.IntN(10); {
		case draw < 3 || o.offers == nil:
			app.submitOrder(o, drawCopy(g, o.payer))
		case draw < 9:
			app.presentPayment(o, drawCopy(g, o.payee), app.drawReceiveMode(o))
		default:
			app.cancelPayment(o, drawCopy(g, o.payer), choose(g, "", fmt.Sprint("cancel-", o.name)))
		}
	}
}

// crashOrOpen crashes a now or during one of its next commits, or opens it if it is down.
func (app *application) crashOrOpen(g *generator, a *operationWallet) {
	if a.run == nil {
		a.open()
		return
	}
	app.counts[countWalletCrash]++
	a.appendsUntilCrash = g.random.IntN(5)
	if a.appendsUntilCrash == 0 {
		a.crash()
	}
}

func (app *application) runRandomRestore(g *generator, a *operationWallet) {
	switch draw := g.random.IntN(15); {
	case draw < 3:
		a.image = a.takeImage()
	case draw < 6:
		app.restoreWallet(a)
	case draw < 8:
		app.world.logf("%v gets a copy", a.index)
		a.startTwin(choose(g, a.image, a.takeImage()))
		app.counts[countTwin]++
	case draw < 11:
		drawCopy(g, a).scan()
	case draw < 12:
		app.acknowledgeGap(a)
	default:
		app.forgetReceive(g, a)
	}
}

// forgetReceive pays a, and takes an image of it before or during the receive. Once that has had time to finish,
// a or its twin returns to the image and gets the payment in several ways at once. Other moves rarely line up so.
func (app *application) forgetReceive(g *generator, a *operationWallet) {
	orderCount, request := len(app.orders), operation.Request{Kind: operation.KindSend, Count: 1}
	if app.values != nil {
		request.Count, request.MaxAmount = choose(g, 1, 3, 4, 6), 9
	}
	app.addOrder(app.wallets[1-a.index], a, request, true)
	app.world.runFor(g.drawDuration(8 * time.Millisecond))
	image := a.takeImage()
	app.world.runFor(20 * time.Millisecond)
	if g.random.IntN(2) == 0 {
		a.image = image
		app.restoreWallet(a)
	} else {
		a.startTwin(image)
		a = a.twin
	}
	for _, o := range app.orders[orderCount:] {
		for range 3 {
			app.presentPayment(o, a, app.drawReceiveMode(o))
		}
	}
}

// settle ends the faults, repeats every request, and requires the missing reports.
func (app *application) settle() {
	w := app.world
	app.isSettling = true
	for _, a := range app.wallets {
		a.appendsUntilCrash = 0
		a.open()
		a.run.client.Start()
	}
	w.converge()
	// The first round may return a payment, and each of the next four repeats one way to present it.
	resumeRound := 5
	if app.values != nil {
		resumeRound += 2 // Each way without a key may also be all or nothing.
	}
	for round := 0; round <= resumeRound && w.err == nil; round++ {
		for _, a := range app.wallets {
			if round == resumeRound {
				app.resume(a, true)
			}
		}
		for _, o := range app.orders {
			if round == 0 {
				app.submitOrder(o, o.payer)
			} else if round <= len(o.receives) {
				app.presentPayment(o, o.payee, o.receives[round-1])
			}
		}
		if !w.runUntil(settleTimeout, func() bool { return app.countRunningCalls() == 0 }) {
			w.fail(ErrLiveness, "%d calls have no answer after %v", app.countRunningCalls(), settleTimeout)
		}
	}
	w.converge()
	if w.err != nil {
		return
	}
	for _, o := range app.orders {
		app.checker.checkPaymentIsReported(o)
	}
	for _, a := range app.wallets {
		app.checker.observeRecords(a)
		app.checker.checkHistory(a)
	}
	app.checker.checkValues()
}

// countRunningCalls returns the number of calls without an answer in the wallets that are running.
func (app *application) countRunningCalls() (count int) {
	for _, a := range app.wallets {
		count += a.process.callCount
	}
	return count
}
