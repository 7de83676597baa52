package repair

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// noticeHandler implements subscription.Scheduler.
type noticeHandler Manager

func (h *noticeHandler) GetAwaitedTargets() quorum.Set {
	return h.scheduler.findTargets(stateAwaitingNotice)
}

func (h *noticeHandler) GetBusyTargets() quorum.Set {
	return h.scheduler.findTargets(stateRunning) | (*Manager)(h).findPushTargets(nil)
}

// GetFailingTargets returns no target for good, since the wallet's view of the fleet may be wrong.
func (h *noticeHandler) GetFailingTargets() (servers quorum.Set) {
	for _, t := range h.scheduler.targets {
		isRecent := h.scheduler.rpc.Engine.Now()-t.awaitedAt < quorumlessRunDelay
		if t.state == stateAwaitingNotice && t.failureCount >= minRunCount && isRecent {
			servers = servers.With(t.server)
		}
	}
	return servers
}

func (h *noticeHandler) GetWaitTime(target coin.ServerIndex) time.Duration {
	return h.scheduler.rpc.Engine.Now() - h.scheduler.findOrAddTarget(target).awaitedAt
}

func (h *noticeHandler) HasWaitingCaller() bool { return len(h.operations) > 0 }

func (h *noticeHandler) ApplyRecoveries(reporter coin.ServerIndex, isRelayed bool, reply *wire.Reply) bool {
	return (*Manager)(h).applyRecoveries(reporter, isRelayed, reply)
}

func (h *noticeHandler) StartRepairs(notice wire.RepairNotice, from coin.ServerIndex, polledAt time.Duration) {
	if h.scheduler.rpc.Engine.Size.All().Has(notice.Target) {
		(*Manager)(h).handleRepairNotice(notice, from, polledAt)
	}
}

func (h *noticeHandler) HandleAnswer(server coin.ServerIndex, held, subscribed quorum.Set, polledAt time.Duration) {
	(*Manager)(h).handlePollAnswer(server, held, subscribed, polledAt)
}

func (h *noticeHandler) ProbeRelays() { h.scheduler.ProbeRelays() }

func (h *noticeHandler) HandleStamp(server coin.ServerIndex, stamp replica.Stamp) {
	h.monitor.audits.HandleStamp(h.verifier.rpc.Engine, &h.monitor, server, stamp)
}
