package group

import (
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// holdings implements repair.Holdings and rpc.RepairScheduler with the pending coins.
type holdings Group

func (h *holdings) SelectCoins(target coin.ServerIndex) []coin.ID {
	return h.pending.listIDs(quorum.Set(0).With(target))
}

func (h *holdings) FindCoin(id coin.ID) repair.Coin {
	pending := h.pending[id]
	found := repair.Coin{
		Version: coin.Version{Coin: id, Generation: pending.generation}, Memo: pending.memo, Account: pending.account,
		UnconfirmedServers: pending.unconfirmed, RefusalCount: pending.refusalCount,
	}
	if !pending.isExcluded {
		found.Targets = pending.getTargets()
	}
	return found
}

func (h *holdings) GetSeed(account uint32) coin.Seed { return h.accounts.GetSeed(account) }

func (h *holdings) ConfirmCoins(target coin.ServerIndex, fixed []coin.Version, stamp replica.Stamp) {
	g := (*Group)(h)
	swept, accounts := make([]coin.Version, 0, len(fixed)), make([]uint32, 0, len(fixed))
	for _, version := range fixed {
		if previous := g.confirmCoin(version, target, stamp); (previous.swept &^ previous.submitted).Has(target) {
			swept, accounts = append(swept, version), append(accounts, previous.account)
		}
	}
	if g.onSwept != nil {
		g.engine.QueueCallback(func() {
			for index, version := range swept {
				g.onSwept(accounts[index], target, version)
			}
		})
	}
	if observer := g.engine.Config.Observer; observer != nil && len(fixed) > 0 {
		observer.ObserveRepair(target, fixed)
	}
	h.HandleTransition()
}

func (h *holdings) CheckRefusedCoins(ids []coin.ID) { (*Group)(h).queueCheck(ids) }

// FindMaxRefusalCount is 0, since the parts of a host take turns among all relays.
func (h *holdings) FindMaxRefusalCount() uint8 { return 0 }

func (h *holdings) HandleTransition() {
	h.progressing.Store(uint32(h.scheduler.FindProgressingTargets()))
	(*Group)(h).advanceQueues()
}

func (h *holdings) HandleRunEnd(coin.ServerIndex) {}

func (h *holdings) HandleRelayTimeout(relay coin.ServerIndex) { h.subscriber.RenewAfterSilence(relay) }

// LeaveSeparateRelay does nothing, because a host accepts no referral.
func (h *holdings) LeaveSeparateRelay() {}

// ScheduleRepair follows a horizon, for which applyEntries has begun a sweep.
func (h *holdings) ScheduleRepair(quorum.Set, ...coin.ID) {}
