package simulator

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// operationWallet is a wallet whose requests go through an operation.Machine.
type operationWallet struct {
	*wallet
	application *application
	// records has one element for each of the wallet's batches, and after a crash also for those that it has lost.
	records recordLog
	// process is the latest one, which may have crashed.
	process *operationRun
	// image is an earlier copy of the synced state.
	image walletImage
	// twin is a copy that runs beside the wallet, or nil.
	twin *operationWallet
	// hasForgotten means that the wallet was restored, or has had a twin.
	hasForgotten bool
	// hasPlainResume means that a resume without a deferral was requested.
	hasPlainResume bool
}

// walletImage is a backup of a wallet, or a copy of its directory.
type walletImage struct {
	batches [][]client.Entry
	records recordLog
}

func newOperationWallet(app *application, base *wallet) *operationWallet {
	base.crash()
	first := &operation.Record{Kind: operation.KindRestore}
	amounts, _ := base.openClient(base.batches).GetAmounts()
	first.BalanceChange = amounts.Owned
	app.lastID++
	first.ID = app.lastID
	a := &operationWallet{wallet: base, application: app, records: make(recordLog, len(base.batches))}
	a.records[0] = []*operation.Record{first}
	a.image = a.takeImage()
	return a
}

func (a *operationWallet) listSynced() []*operation.Record {
	return a.records[:a.syncedCount].listRecords()
}

func (a *operationWallet) takeImage() walletImage {
	return walletImage{slices.Clone(a.batches[:a.syncedCount]), slices.Clone(a.records[:a.syncedCount])}
}

// open starts a process, unless one is running.
func (a *operationWallet) open() {
	if a.run != nil {
		return
	}
	a.records = a.records[:len(a.batches):len(a.batches)]
	a.run = &walletRun{wallet: a.wallet, confirmations: confirmations{}}
	a.process = &operationRun{walletRun: a.run, owner: a, tracker: operation.Tracker{Seed: new(a.index.getSeed())}}
	for _, record := range a.records.listRecords() {
		a.process.tracker.TrackCoins(record)
	}
	entries := slices.Concat(a.batches...)
	a.run.client = client.New(client.Config{
		Fleet: a.fleet, Seed: a.index.getSeed(), Driver: a.process, Observer: a.process,
		Random: rand.NewChaCha8(a.world.drawSeed()),
	}, slices.Values(entries))
	a.process.machine.Init(a.run.client, a.process)
	a.run.noteHandledIncarnations(entries)
	// A command does no background work, so its pending transfers stay pending.
	if a.world.drawPercent(50) {
		a.run.client.Start()
	}
}

// restoreFrom replaces the wallet's state with image, and begins a gap, as the store does for a backup or a copy.
func (a *operationWallet) restoreFrom(image walletImage) {
	if a.run != nil {
		a.crash()
	}
	a.application.checker.observeRecords(a)
	source, records := a.openClient(image.batches), image.records.listRecords()
	recreation, cause := source.BuildRecreationEntries(), ledger.CauseRestore
	if a.world.drawPercent(50) {
		unreported := slices.DeleteFunc(slices.Clone(records),
			func(r *operation.Record) bool { return !r.IsUnreported() })
		recreation, cause = operation.SelectRedrawnIntents(unreported, recreation), ledger.CauseCopy
	}
	for _, record := range records {
		record.LeaveResultToOriginal()
	}
	a.application.lastID++
	entries := append(source.GetEntries(), recreation...)
	entries = append(entries, ledger.BuildGapEntry(client.RestoreID(a.application.lastID), cause))
	a.batches, a.records, a.syncedCount, a.hasForgotten = [][]client.Entry{entries}, recordLog{records}, 1, true
	a.world.requireManualRepair()
	a.open()
}

// startTwin makes image run beside a, in place of any earlier twin.
func (a *operationWallet) startTwin(image walletImage) {
	a.createTwin()
	a.twin.restoreFrom(image)
}

// startSnapshot is startTwin without a gap, as for a snapshot of a volume.
func (a *operationWallet) startSnapshot(image walletImage) {
	a.createTwin()
	twin := a.twin
	if twin.run != nil {
		twin.crash()
	}
	a.application.checker.observeRecords(twin)
	twin.batches, twin.records = slices.Clone(image.batches), slices.Clone(image.records)
	twin.syncedCount, twin.hasForgotten = len(image.batches), true
	a.world.requireManualRepair()
	twin.open()
}

func (a *operationWallet) createTwin() {
	if a.twin == nil {
		// Under one key both may store a transfer as their own. The reports are what must agree.
		a.copy = &wallet{world: a.world, fleet: a.fleet, index: a.index,
			isCopy: true, savers: map[coin.Version]*wallet{}}
		a.twin = &operationWallet{wallet: a.copy, application: a.application}
	}
	a.hasForgotten = true
}

// runCall steps the result of start at random times, with a random timeout, and passes its answer
// to done. A call that crashes with its process, or finds the wallet down, has no answer.
func (a *operationWallet) runCall(start func(*operation.Machine, func()) *operation.Call,
	done func(operation.Result, error),
) *callDriver {
	if a.run == nil {
		return nil
	}
	driver := &callDriver{run: a.process, done: done, timeout: operationTimeout}
	if !a.application.isSettling && a.world.drawPercent(40) {
		driver.timeout = 1 + a.world.drawDuration(10*time.Millisecond)
	}
	driver.call = start(&a.process.machine, driver.scheduleStep)
	a.process.callCount++
	driver.scheduleStep()
	return driver
}

func (a *operationWallet) runRequest(request operation.Request, done func(operation.Result, error)) {
	a.world.logf("%v (copy: %t) requests %v with key %q, deferred: %t", a.index,
		a.isCopy, request.Kind, request.Key, request.IsDeferred)
	start := func(m *operation.Machine, wake func()) *operation.Call { return m.Start(request, wake) }
	if driver := a.runCall(start, done); driver != nil {
		driver.isMint = request.Kind == operation.KindMint
	}
}

// callDriver is the driver of one operation.Call.
type callDriver struct {
	run     *operationRun
	call    *operation.Call
	done    func(operation.Result, error)
	timeout time.Duration
	// timer ends the current wait early. It may be nil.
	timer              client.Timer
	isMint, isFinished bool
}

func (d *callDriver) scheduleStep() {
	if d.timer != nil {
		d.timer.Stop()
	}
	d.run.AfterFunc(d.run.wallet.world.drawDuration(time.Millisecond), d.step)
}

func (d *callDriver) step() {
	if d.isFinished {
		return
	}
	a := d.run.owner
	if d.timer != nil {
		d.timer.Stop()
	}
	switch state := d.call.Step(d.timeout); {
	case !d.run.isRunning():
	case state == operation.StateFinished:
		d.isFinished = true
		d.run.callCount--
		result, err := d.call.GetResult()
		a.world.logf("%v (copy: %t) answers %d %v, repeat: %t, error: %v", a.index,
			a.isCopy, result.ID, result.Coins, result.IsRepeat, err)
		a.application.checker.observeRecords(a)
		d.done(result, err)
	case state == operation.StateNeedsApproval:
		d.approve()
	case state == operation.StateNeedsIDs:
		d.scheduleStep() // No other coin is unminted, so the lost one stays pending.
	case state == operation.StateAwaitsKey:
		a.application.counts[countKeyWait]++
		d.timer = d.run.AfterFunc(d.timeout, func() {
			d.call.Abort(context.DeadlineExceeded)
			d.step()
		})
	case state == operation.StateAwaitsServers && !a.application.isSettling && a.world.drawPercent(10):
		d.timer = d.run.AfterFunc(a.world.drawDuration(5*time.Millisecond),
			func() { d.call.Interrupt(context.Canceled) })
	}
}

// approve supplies the only unminted coin to a mint, and lets other calls run meanwhile.
func (d *callDriver) approve() {
	if a := d.run.owner; d.isMint {
		version := coin.Version{Coin: unmintedCoin}
		a.world.checker.authorize(version, a.index, a.index)
		signature := deriveOwnership(a.world.layout.Size, a.index, version.Next()).signMint()
		d.call.Supply([]client.Offer{{Version: version, MintSignature: signature}})
	}
	d.scheduleStep()
}
