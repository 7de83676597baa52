package wallets

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/hosts"
	"example.com/lodestone/internal/verify/bench/record"
)

const (
	// maxFinalWakeCount bounds the sleepers that the final checks keep in memory at one time.
	maxFinalWakeCount = 1 << 15
	// listingConcurrency is the number of accounts whose coins one shard requests at one time.
	listingConcurrency = 16
)

// waitUntilHealed lets payments, rivals and repairs finish, first with the
// offline wallets silent and then with them woken. The audit judges what is left.
func (s *shard) waitUntilHealed(ctx context.Context) error {
	getActiveCount := func() int { return int(s.lateRivalCount.Load() + s.activeCount.Load()) }
	if count, err := waitUntilZero(ctx, s.plan.HealTimeout+maxLateRivalDelay, getActiveCount); err != nil {
		return err
	} else if count > 0 {
		s.Logger.Printf("%d parties of payments are still waiting for an outcome", count)
	}
	if err := s.waitForRepairs(ctx, "after the load"); err != nil {
		return err
	}
	s.measurement.Load().finalWakeAt = s.getTime()
	s.forEachWallet(func(_ int, w *wallet) { w.update(func() { w.isOffline, w.wakeCount = false, 0 }) })
	if err := s.waitForRepairs(ctx, "after waking the offline wallets"); err != nil {
		return err
	}
	return s.healSleepers(ctx)
}

// healSleepers wakes the sleepers that own fractured coins, in groups, and suspends each group after its repairs.
func (s *shard) healSleepers(ctx context.Context) error {
	var owners []*wallet
	for index := range s.wallets {
		if w := &s.wallets[index]; w.isSleeper && s.tracker.HasFractures(index) {
			owners = append(owners, w)
		}
	}
	for group := range slices.Chunk(owners, maxFinalWakeCount) {
		setWakeCounts := func(count int32) {
			runInParallel(len(group),
				func(index int) { group[index].update(func() { group[index].wakeCount = count }) })
		}
		setWakeCounts(1)
		if err := s.waitForRepairs(ctx, "after waking suspended wallets"); err != nil {
			return err
		}
		setWakeCounts(0)
	}
	return nil
}

// waitForRepairs waits until the record shows every coin of an online wallet passing, or stops improving.
// Its only error is the cause of ctx.
func (s *shard) waitForRepairs(ctx context.Context, when string) error {
	count, err := waitUntilZero(ctx, s.plan.HealTimeout, func() int {
		s.recorder.Queue.Drain()
		online, _, deliveryCount := s.tracker.CountFractured()
		return online + deliveryCount + s.tracker.CountUnconfirmed()
	})
	if count > 0 {
		s.Logger.Printf("the record shows %d fractured or unconfirmed coins %s, and no progress for %v: %s", count,
			when, s.plan.HealTimeout, s.tracker.DescribeFractures())
	}
	return err
}

func (s *shard) runAudit(ctx context.Context, progress *control.Progress) error {
	s.measurement.Load().stopSampling()
	// Polls would compete with the audit. A silent wallet whose fracture the record does not show is woken to
	// repair it.
	s.forEachWallet(func(index int, w *wallet) {
		w.update(func() { w.isOffline = s.hosts == nil && !s.tracker.HasFractures(index) })
	})
	isComplete := s.auditor.AuditCoins(ctx, s.plan.HealTimeout, progress, func(owner int) {
		w := &s.wallets[owner-s.members.FirstWallet]
		w.update(func() { w.wakeCount = 1 })
	})
	var group errgroup.Group
	group.SetLimit(listingConcurrency)
	for index := 0; index < len(s.wallets) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			w := &s.wallets[index]
			if err := s.recordHoldings(w); err != nil {
				s.fail(err)
			}
			return nil
		})
	}
	_ = group.Wait() // An error has ended ctx.
	if s.Index == 0 && isComplete {
		s.auditor.ProbeOnce(ctx, s.plan.HealTimeout)
	}
	return context.Cause(ctx)
}

// recordHoldings records the coins that w holds, other than incoming ones.
func (s *shard) recordHoldings(w *wallet) (err error) {
	var versions []coin.Version
	e := w.newEvent("holdings", 0)
	addCoin := func(version coin.Version, isOwned, isIncoming bool) {
		if isOwned {
			versions, e.Results = append(versions, version), append(e.Results, "spendable")
		} else if !isIncoming {
			versions, e.Results = append(versions, version), append(e.Results, "held")
		}
	}
	if s.hosts == nil {
		for _, holding := range w.getHoldings() {
			addCoin(holding.Version, holding.State == client.StateOwned, holding.State == client.StateIncoming)
		}
	} else {
		var coins []hosts.Coin
		coins, err = s.listAccountCoins(w)
		for _, listed := range coins {
			version := coin.Version{Coin: listed.ID, Generation: listed.Generation}
			addCoin(version, listed.State == hosts.StateOwned, listed.State == hosts.StateIncoming)
		}
	}
	s.recorder.Observe(e, func(e *record.Event) { e.AddCoins(versions...) })
	return err
}
