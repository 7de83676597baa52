package group

import (
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// noticeHandler implements subscription.Scheduler. A host awaits no notice before it repairs.
type noticeHandler Group

func (*noticeHandler) GetAwaitedTargets() quorum.Set { return 0 }

func (*noticeHandler) GetBusyTargets() quorum.Set { return 0 }

func (*noticeHandler) GetFailingTargets() quorum.Set { return 0 }

func (*noticeHandler) GetWaitTime(coin.ServerIndex) time.Duration { return 0 }

func (*noticeHandler) HasWaitingCaller() bool { return false }

// StartRepairs ends the repetitions of notice. Its target is reachable, so that need not back off.
func (h *noticeHandler) StartRepairs(notice wire.RepairNotice, from coin.ServerIndex, _ time.Duration) {
	if notice.ID != 0 && h.engine.Size.All().Has(notice.Target) {
		h.rpc.DeclineNotice(notice.ID, from)
		h.scheduler.RetryTargets(quorum.Set(0).With(notice.Target))
	}
}

func (*noticeHandler) HandleAnswer(coin.ServerIndex, quorum.Set, quorum.Set, time.Duration) {}

// ApplyRecoveries also leaves the relays that are lost, and ends the backoff of the targets that have returned.
func (h *noticeHandler) ApplyRecoveries(reporter coin.ServerIndex, _ bool, reply *wire.Reply) (isComplete bool) {
	e, isComplete := &h.engine, true
	returned, lost := h.rpc.Serving&^h.serving, h.serving&^h.rpc.Serving
	h.serving = h.rpc.Serving
	for _, recovery := range reply.Notice.Recoveries {
		if e.Size.All().Has(recovery.Server) {
			entries, isAccepted := e.Ledger.AcceptRecovery(recovery, reporter, reply.Epoch)
			e.ReportRecovery(recovery, reply.Stamp, entries)
			e.Commit(entries, nil)
			if len(entries) > 0 && entries[0].Kind == ledger.EntryRecovery {
				returned = returned.With(recovery.Server)
			}
			isComplete = isComplete && isAccepted
		}
	}
	h.scheduler.LeaveRelays(lost)
	h.scheduler.RetryTargets(returned)
	return isComplete
}

func (h *noticeHandler) ProbeRelays() { h.scheduler.ProbeRelays() }

func (h *noticeHandler) HandleStamp(server coin.ServerIndex, stamp replica.Stamp) {
	h.audits.HandleStamp(&h.engine, (*auditor)(h), server, stamp)
}
