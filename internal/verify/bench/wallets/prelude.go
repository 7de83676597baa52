package wallets

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/audit"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/wire"
)

const (
	// coinsPerWindowUnit converts Plan.PreludeWindow to the coins that all shards transfer at one time.
	coinsPerWindowUnit = 16
	// maxPreludeCoinShare is the most of a shard's coins that are in transfer, so that payers are rarely short.
	maxPreludeCoinShare = 0.05
)

// runPrelude makes the shard's share of changes while its wallets are suspended. It draws the payments of the
// workload's mix, casts the ballots of many in one request, and stores in each wallet what its part would have left.
func (s *shard) runPrelude(ctx context.Context, changes int, progress *control.Progress) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	s.forEachWallet(func(_ int, w *wallet) { w.update(func() { w.isEnabled, w.isOffline = false, false }) })
	window := float64(s.plan.PreludeWindow*coinsPerWindowUnit) * s.members.RateShare
	window = max(min(window, maxPreludeCoinShare*float64(s.members.GetCoinCount())), 1)
	batchCount := max(int(math.Ceil(window/wire.MaxRequestCoins)), 2)
	batchSize := int(math.Ceil(window / float64(batchCount)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchCount)
	remainingCount, drawnAt := int(math.Round(float64(changes)*s.members.RateShare)), time.Now()
	for remainingCount > 0 && ctx.Err() == nil {
		progress.SetRemainingCount(remainingCount)
		transfers := s.drawTransfers(min(batchSize, remainingCount))
		switch {
		case len(transfers) > 0:
			group.Go(func() error { return s.makeTransfers(ctx, transfers) })
			remainingCount, drawnAt = remainingCount-len(transfers), time.Now()
		case time.Since(drawnAt) > s.plan.HealTimeout:
			return cmp.Or(group.Wait(), fmt.Errorf("no wallet can pay, with %d changes to go", remainingCount))
		default:
			time.Sleep(pollInterval)
		}
	}
	return cmp.Or(group.Wait(), context.Cause(s.ctx))
}

// drawTransfers returns the coins of new payments, ascending, until they are at least count or no wallet can pay.
func (s *shard) drawTransfers(count int) (transfers []audit.Transfer) {
	for len(transfers) < count {
		p := s.ledger.drawPayment()
		if p == nil {
			break
		}
		for _, spent := range s.ledger.getVersions(p.coins) {
			transfer := audit.Transfer{Spent: spent, Payer: p.payer.getGlobalIndex(), Payee: p.payee.getGlobalIndex()}
			transfers = append(transfers, transfer)
		}
	}
	slices.SortFunc(transfers, func(a, b audit.Transfer) int { return cmp.Compare(a.Spent.Coin, b.Spent.Coin) })
	return transfers
}

func (s *shard) makeTransfers(ctx context.Context, transfers []audit.Transfer) error {
	received := map[*wallet][]coin.Version{}
	for part := range slices.Chunk(transfers, wire.MaxRequestCoins) {
		saves, err := s.auditor.TransferCoins(ctx, part, s.plan.HealTimeout)
		if err != nil {
			return err
		}
		for index, transfer := range part {
			payer := &s.wallets[transfer.Payer-s.members.FirstWallet]
			payee := &s.wallets[transfer.Payee-s.members.FirstWallet]
			spent := client.Entry{Kind: client.EntrySpent, Version: transfer.Spent}
			if err := cmp.Or(payer.storeEntry(spent), payee.storeEntry(saves[index])); err != nil {
				return err
			}
			received[payee] = append(received[payee], transfer.Spent.Next())
		}
	}
	for payee, versions := range received {
		s.ledger.credit(payee, versions)
	}
	return nil
}

// storeEntry adds entry to the state of w, which is suspended.
func (w *wallet) storeEntry(entry client.Entry) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entries := []client.Entry{entry}
	w.shard.log.append(w, entries, func(error) {})
	w.stored, err = w.shard.states.writeChange(w.stored, entries)
	return err
}
