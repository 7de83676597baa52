package wallets

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
)

const (
	// timerResolution is how late a Go timer may fire in an idle process.
	timerResolution = 1500 * time.Microsecond
)

// initializeWallets waits until all servers serve. It leaves every simulated wallet suspended.
func (s *shard) initializeWallets(ctx context.Context) error {
	incarnationCounts, err := s.auditor.WaitUntilServing(ctx)
	if err != nil {
		return err
	}
	for index, count := range incarnationCounts {
		entry := client.Entry{Kind: client.EntryChecked, Server: coin.ServerIndex(index), Incarnations: count}
		s.incarnationEntries = append(s.incarnationEntries, entry)
		s.tracker.SetIncarnations(entry.Server, count)
	}
	s.forEachWallet(func(index int, w *wallet) {
		w.update(func() { w.isSleeper = s.members.Sleeps[s.members.FirstWallet+index] })
	})
	go s.auditor.InspectFractures(s.ctx)
	go s.pollConfirmations()
	if s.Index == 0 {
		go s.auditor.ProbeServers(s.ctx)
	}
	return nil
}

// prepareLoad starts the wallets, and waits until they are subscribed and their coins have reached all servers.
func (s *shard) prepareLoad(ctx context.Context) error {
	duration := s.plan.GetPollSpread()
	if s.hosts != nil {
		duration = 0
	}
	err := runOnSchedule(ctx, len(s.wallets), time.Now(), duration, func(index int) {
		w := &s.wallets[index]
		w.hasTraded.Store(false)
		w.update(func() { w.isEnabled, w.isOffline, w.wakeCount = true, false, 0 })
	})
	if err != nil {
		return err
	}
	prepareHeap()
	if count, err := waitUntilZero(ctx, s.plan.HealTimeout, s.countUnsubscribed); err != nil {
		return err
	} else if count > 0 {
		return fmt.Errorf("%d wallets are not subscribed after %v", count, s.plan.HealTimeout)
	}
	err = s.waitForRepairs(ctx, "before the load")
	s.tracker.TakeFractures()
	return err
}

// countUnsubscribed skips suspended wallets and those without coins, which do not subscribe.
func (s *shard) countUnsubscribed() (count int) {
	for index := range s.wallets {
		w := &s.wallets[index]
		if running := w.client.Load(); running != nil && !w.isSubscribed.Load() && running.GetBalance().Owned > 0 {
			count++
		}
	}
	return count
}

// runLoad runs the arrivals and the faults of one repetition.
func (s *shard) runLoad(ctx context.Context, repetition int, start time.Time) error {
	if err := control.SleepUntil(ctx, start); err != nil {
		return err
	}
	m := s.beginMeasurement(start)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runFaults(ctx, group, repetition, start) })
	group.Go(func() error {
		defer s.endTimedLoad(m)
		return s.runArrivals(ctx, m, repetition, start)
	})
	group.Go(func() error { return s.measureIdleTraffic(ctx, m, start) })
	if slices.Contains(s.plan.ProfiledShards, s.Index) {
		group.Go(func() error { return s.writeProfile(ctx, repetition, start) })
	}
	return group.Wait()
}

// runArrivals starts payments as a Poisson process, whatever becomes of them.
func (s *shard) runArrivals(ctx context.Context, m *measurement, repetition int, start time.Time) error {
	random := s.workload.NewRandom(fmt.Sprint("arrivals ", repetition), s.Index)
	rate := s.workload.GetPaymentsPerSecond() * s.members.RateShare
	for seconds := random.ExpFloat64() / rate; seconds < float64(s.workload.Duration); seconds += random.ExpFloat64() / rate {
		arrival := start.Add(time.Duration(seconds * float64(time.Second)))
		if time.Until(arrival) > timerResolution {
			_ = control.SleepUntil(ctx, arrival.Add(-timerResolution))
		}
		if ctx.Err() != nil {
			break
		}
		for remaining := time.Until(arrival); remaining > 0; remaining = time.Until(arrival) {
			duration := unix.NsecToTimespec(int64(remaining))
			_ = unix.Nanosleep(&duration, nil) // The loop resumes after a signal.
		}
		p := s.ledger.drawPayment()
		if p == nil {
			m.skippedCount++
			continue
		}
		p.arrival = arrival.Sub(s.origin)
		m.payments = append(m.payments, p)
		s.startPayment(p)
	}
	return control.SleepUntil(ctx, start.Add(s.workload.Duration.Duration()))
}

func (s *shard) writeProfile(ctx context.Context, repetition int, start time.Time) error {
	from, to := s.plan.GetProfileWindow()
	if err := control.SleepUntil(ctx, start.Add(from)); err != nil {
		return err
	}
	stop, err := control.StartProfile(filepath.Join(s.OutputDirectory, fmt.Sprintf("wallets-%d-run-%d.prof", s.Index, repetition)))
	if err != nil {
		return err
	}
	defer stop()
	return control.SleepUntil(ctx, start.Add(to))
}
