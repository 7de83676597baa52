package wallets

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/verify/checker"
)

// runFaults applies the wallet faults. It reports the server faults to the
// tracker, which needs them to tell what fractured, and to no wallet.
// A wake continues in group.
func (s *shard) runFaults(ctx context.Context, group *errgroup.Group, repetition int, start time.Time) error {
	random := s.workload.NewRandom(fmt.Sprint("faults ", repetition), s.Index)
	selectWallets := func(fraction float64, isSilent bool) (selected []*wallet) {
		for index := range s.wallets {
			if w := &s.wallets[index]; w.isSilent.Load() == isSilent {
				selected = append(selected, w)
			}
		}
		random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
		return selected[:int(fraction*float64(len(selected))+0.5)]
	}
	affected := make([][]*wallet, len(s.workload.Faults))
	for _, event := range s.workload.GetEvents() {
		if err := control.SleepUntil(ctx, start.Add(event.At)); err != nil {
			return err
		}
		s.recorder.Queue.Drain()
		index, isBegin := event.FaultIndex, event.Step == workload.StepBegin
		switch fault := s.workload.Faults[index]; {
		case event.Step == workload.StepSnapshot:
			s.snapshots[index] = s.tracker.BeginSnapshot()
		case fault.Kind == workload.KillWallets && s.hosts != nil:
			s.markKilledAccounts(index, isBegin)
		case fault.Kind == workload.KillWallets && isBegin:
			affected[index] = selectWallets(fault.Fraction, false)
			s.crashWallets(affected[index])
		case fault.Kind == workload.KillWallets:
			if err := s.restartWallets(affected[index]); err != nil {
				return err
			}
		case fault.Kind == workload.WalletsOnline && isBegin:
			s.wakeWallets(ctx, group, fault, selectWallets(fault.Fraction, true), start.Add(event.At))
		case fault.Kind == workload.WalletsOnline, fault.Kind == workload.ClockSkew, fault.Kind == workload.SlowDisk:
		case fault.IsRelayFault():
		case isBegin:
			s.beginServerFault(index, fault)
		default:
			s.tracker.EndOutage(checker.ServerSet(fault.GetServerMask()))
		}
	}
	return nil
}

func (s *shard) beginServerFault(index int, fault workload.Fault) {
	servers := checker.ServerSet(fault.GetServerMask())
	s.tracker.BeginOutage(servers)
	if !fault.LosesData() {
		return
	}
	server := coin.ServerIndex(fault.Servers[0])
	isFirstLoss := s.measurement.Load().awaitedRecovery.Swap(&recovery{server, s.tracker.GetIncarnations(server), s.getTime()}) == nil
	s.tracker.LoseData(servers, s.snapshots[index])
	delete(s.snapshots, index)
	for index := range s.wallets {
		if w := &s.wallets[index]; isFirstLoss && s.members.GoesOffline[s.members.FirstWallet+index] {
			w.update(func() { w.isOffline = true })
		}
	}
}

// wakeWallets wakes wallets from start, at the shard's share of the rate of fault, each for the fault's duration.
func (s *shard) wakeWallets(
	ctx context.Context, group *errgroup.Group, fault workload.Fault, wallets []*wallet, start time.Time,
) {
	if len(wallets) == 0 {
		return
	}
	var duration time.Duration
	if fault.WakeRate > 0 {
		rate := fault.WakeRate * s.members.ComputeSilentShare()
		duration = workload.Seconds(float64(len(wallets)) / rate).Duration()
	}
	changeWakeCounts := func(from time.Time, change int32) error {
		return runOnSchedule(ctx, len(wallets), from, duration, func(index int) {
			wallets[index].update(func() { wallets[index].wakeCount += change })
		})
	}
	group.Go(func() error {
		err := changeWakeCounts(start, 1)
		s.measurement.Load().addFaultWakes(len(wallets), s.getTime())
		return err
	})
	if !fault.IsPermanent() {
		group.Go(func() error { return changeWakeCounts(start.Add(fault.Duration.Duration()), -1) })
	}
}

// markKilledAccounts keeps new payments from the accounts of the hosts that the fault at faultIndex kills.
func (s *shard) markKilledAccounts(faultIndex int, isBegin bool) {
	killedHosts, change := s.workload.ListKilledHosts(faultIndex), int32(-1)
	if isBegin {
		change = 1
	}
	s.forEachWallet(func(_ int, w *wallet) {
		if slices.Contains(killedHosts, s.workload.GetHost(w.getGlobalIndex())) {
			w.update(func() { w.crashCount += change })
		}
	})
}

func (s *shard) crashWallets(wallets []*wallet) {
	for _, w := range wallets {
		w.update(func() {
			w.crashCount, w.hasCrashed = w.crashCount+1, true
			if running := w.client.Swap(nil); running != nil {
				running.Close()
				s.log.dropUnsynced(w.clientID)
			}
		})
	}
}

// restartWallets reopens wallets from the synced part of the log.
func (s *shard) restartWallets(wallets []*wallet) error {
	entries, err := s.log.readEntries(wallets)
	if err != nil {
		return err
	}
	for _, w := range wallets {
		var waiting []func(*client.Client)
		w.update(func() {
			if w.crashCount--; w.crashCount == 0 {
				w.openClient(slices.Values(entries[w.clientID]))
				waiting, w.waiting = w.waiting, nil
			}
		})
		for _, use := range waiting {
			w.submit(func() { w.callWhenRunning(use) })
		}
	}
	return nil
}
