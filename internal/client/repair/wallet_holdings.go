package repair

import (
	"slices"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// walletHoldings implements Holdings with the ledger of one wallet.
type walletHoldings Manager

// SelectCoins returns the coins ascending. A coin is checked first if it was sent, since it is probably
// claimed, or if too few servers have confirmed it, since after a fleet-wide recovery it probably passes.
func (h *walletHoldings) SelectCoins(server coin.ServerIndex) []coin.ID {
	v, e := &h.verifier, h.verifier.rpc.Engine
	var ids, sent, unverified []coin.ID
	for id, servers := range e.Ledger.ListUnconfirmed() {
		switch {
		case !servers.Has(server) || v.isExcluded(id) || !(*Manager)(h).isRequested(id):
		case h.pushes != nil && !h.FindCoin(id).Targets.Has(server):
		case e.Ledger.IsSent(id) && !v.isChecked(id):
			sent = append(sent, id)
		case (e.Size.All()&^servers).Len() < e.Size.Quorum() && !v.isChecked(id):
			unverified = append(unverified, id)
		default:
			ids = append(ids, id)
		}
	}
	if len(sent) > 0 {
		v.checkRefusedCoins(sent, v.rpc.ChooseRelay(0))
	}
	v.checkRefusedCoins(unverified, rpc.Path{})
	slices.Sort(ids)
	return ids
}

func (h *walletHoldings) FindCoin(id coin.ID) Coin {
	l := &h.verifier.rpc.Engine.Ledger
	version, isHeld := l.GetVersion(id)
	found := Coin{
		Version: version, Memo: l.GetMemo(id),
		UnconfirmedServers: l.GetUnconfirmedServers(id), RefusalCount: h.verifier.refusalCounts[id],
	}
	if isHeld && !h.verifier.isExcluded(id) {
		found.Targets = found.UnconfirmedServers &^ (*Manager)(h).findPushTargets(&version)
	}
	return found
}

func (h *walletHoldings) GetSeed(uint32) coin.Seed { return h.verifier.rpc.Engine.Config.Seed }

func (h *walletHoldings) ConfirmCoins(server coin.ServerIndex, fixed []coin.Version, stamp replica.Stamp) {
	e := h.verifier.rpc.Engine
	entries := make([]ledger.Entry, 0, len(fixed))
	for _, version := range fixed {
		entries = e.Ledger.AppendConfirmation(entries, version, quorum.Set(0).With(server), stamp, 0)
		h.verifier.forgetRefusals(version.Coin)
		h.verifier.rpc.NotePassingCoin(server, version.Coin)
	}
	e.Commit(entries, nil)
	if len(fixed) > 0 && e.Config.Observer != nil {
		e.Config.Observer.ObserveRepair(server, fixed)
	}
	(*Manager)(h).handleProgress(server, fixed)
}

func (h *walletHoldings) CheckRefusedCoins(ids []coin.ID) {
	h.verifier.checkRefusedCoins(ids, rpc.Path{})
}

func (h *walletHoldings) FindMaxRefusalCount() (maxCount uint8) {
	for _, count := range h.verifier.refusalCounts {
		maxCount = max(maxCount, count)
	}
	return maxCount
}

func (h *walletHoldings) HandleTransition() { (*Manager)(h).handleProgress(0, nil) }

func (h *walletHoldings) HandleRunEnd(target coin.ServerIndex) {
	for _, operation := range h.operations {
		operation.runCounts[target]++
	}
}

func (h *walletHoldings) HandleRelayTimeout(relay coin.ServerIndex) {
	h.subscriber.RenewAfterSilence(relay)
}

func (h *walletHoldings) LeaveSeparateRelay() { h.subscriber.LeaveRelay() }
