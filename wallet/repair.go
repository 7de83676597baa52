package wallet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/walletstore"
)

// repairRecordInterval is the time over which fixes merge into one item of the history.
const repairRecordInterval = time.Second

// RepairRequest is the argument of [Wallet.Repair].
type RepairRequest struct {
	// Coins must be in the wallet. If it is empty, every coin is repaired.
	Coins []CoinID
	// OnProgress may be nil. It runs on other goroutines and must not block.
	OnProgress func(Progress)
}

// RepairReport is a result of [Wallet.Repair]. Its Err method summarizes it.
type RepairReport struct {
	// HealthCounts describes the coins after the repair.
	HealthCounts
	// Fixed counts the coins that were fixed on at least one server.
	Fixed int `json:"fixed"`
	// Unhealthy lists the coins that do not pass on all 25 servers.
	Unhealthy []CoinStatus `json:"unhealthy"`
	// RestoreUnfinished means that the report may lack coins; see [ErrRestoreUnfinished].
	RestoreUnfinished bool `json:"restore_unfinished,omitempty"`
	cause             string
}

// Err is [HealthCounts.Err], with the cause of [ErrNoQuorum].
func (r RepairReport) Err() error { return r.buildError(r.cause) }

// Repair makes coins pass on every reachable server, by tickets from at least 13
// on which they pass. It changes no owner, so it needs no idempotency key and
// leaves payments valid. An incoming coin has [HealthPending]. The error to expect is [ErrNotOwned].
func (w *Wallet) Repair(ctx context.Context, request RepairRequest) (report RepairReport, err error) {
	isRestoring := w.client.IsRestoring()
	incoming, err := w.checkIncomingCoins(ctx, request.Coins, func(held []CoinID) (err error) {
		report, err = w.repairHeldCoins(ctx, RepairRequest{held, request.OnProgress})
		return err
	})
	if err != nil {
		return RepairReport{}, fmt.Errorf("repair: %w", err)
	}
	report.Unhealthy, report.RestoreUnfinished = mergeStatuses(report.Unhealthy, incoming), isRestoring
	report.Pending += len(incoming)
	return report, nil
}

func (w *Wallet) repairHeldCoins(ctx context.Context, request RepairRequest) (report RepairReport, err error) {
	finishTracking := w.trackSentCoins(request.Coins)
	publishProgress := func(done, total int) {
		w.events.publish(Event{Kind: EventProgress, Progress: &Progress{done, total}})
		reportProgress(request.OnProgress, done, total)
	}
	diagnosis := w.startDiagnosis(ctx, w.countCoins())
	repaired, err := awaitResult(ctx, w.countCoins(), func(timeout time.Duration, done func(client.RepairResult, error)) client.Cancel {
		return w.client.Repair(convertIDs(request.Coins), timeout, publishProgress, done)
	})
	report.Fixed = repaired.FixedCount
	report.Unhealthy, report.HealthCounts = convertStatuses(repaired.Unhealthy, finishTracking())
	report.Healthy += repaired.CoinCount - len(repaired.Unhealthy)
	report.cause = diagnosis.finish(report.NoQuorum > 0)
	w.repairs.flush()
	return report, w.syncAfter(err)
}

func reportProgress(onProgress func(Progress), done, total int) {
	if onProgress != nil {
		onProgress(Progress{done, total})
	}
}

// repairRecorder turns fixes into history items and events.
type repairRecorder struct {
	wallet  *Wallet
	mutex   sync.Mutex
	coins   []coin.Version
	servers quorum.Set
}

// walletObserver implements client.Observer.
type walletObserver struct {
	*answerLog
	repairs *repairRecorder
}

func (o walletObserver) ObserveRepair(server coin.ServerIndex, coins []coin.Version) {
	o.repairs.add(server, coins)
}

func (r *repairRecorder) add(server coin.ServerIndex, coins []coin.Version) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.coins) == 0 {
		time.AfterFunc(repairRecordInterval, r.flush)
	}
	r.coins, r.servers = append(r.coins, coins...), r.servers.With(server)
}

func (r *repairRecorder) flush() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.coins) == 0 {
		return
	}
	slices.SortFunc(r.coins, func(a, b coin.Version) int { return cmp.Compare(a.Coin, b.Coin) })
	var coins []walletstore.OperationCoin
	for _, version := range slices.Compact(r.coins) {
		coins = append(coins, walletstore.OperationCoin{Version: version, Status: walletstore.StatusSaved})
	}
	r.wallet.store.AddOperation(walletstore.Operation{Kind: walletstore.KindRepair, Time: time.Now(), Servers: r.servers}, coins)
	r.wallet.events.publish(Event{Kind: EventRepair, CoinCount: len(coins), Servers: listServers(r.servers)})
	r.coins, r.servers = nil, 0
}
