package ledger

import (
	"sync/atomic"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// maxSampledCoins bounds the time for which a balance holds the lock of a merchant's account.
const maxSampledCoins = 4096

// HostView is what the ledgers of a host's accounts know of the recoveries, which the host applies for them.
// It is immutable once published. An account stores none of it, so its own entries err towards repeating a repair.
type HostView struct {
	baselines   [coin.MaxServers]Baseline
	noticeEpoch uint32
	// RecoveryCounts counts the horizons that this process has applied for each server.
	RecoveryCounts [coin.MaxServers]uint32
	// SweptServers holds the servers on which the host still repairs the coins from their Horizons on.
	SweptServers quorum.Set
	Horizons     [coin.MaxServers]replica.Stamp
}

// GetHandled is Ledger.GetHandled of the host.
func (v *HostView) GetHandled(server coin.ServerIndex) uint32 { return v.baselines[server].handled }

// FindServersAtRisk returns those of SweptServers that may lack the AN of a coin with stamps.
func (v *HostView) FindServersAtRisk(stamps wire.Stamps) (servers quorum.Set) {
	for server := range v.SweptServers.Members() {
		if stamps.IsAtRisk(server, v.Horizons[server]) {
			servers = servers.With(server)
		}
	}
	return servers
}

// BuildHostView returns a HostView with the handled recoveries of l, which is the ledger of a host.
func (l *Ledger) BuildHostView() HostView {
	view := HostView{noticeEpoch: l.noticeEpoch}
	for server := range view.baselines {
		view.baselines[server] = l.GetBaseline(coin.ServerIndex(server))
	}
	return view
}

// FollowHost makes l, the ledger of an account, take the handled recoveries from view, which is never nil.
func (l *Ledger) FollowHost(view *atomic.Pointer[HostView]) { l.hostView = view }

// findSuspectServers returns the unconfirmed servers of coin id, and those on which its host may not have repaired it.
func (l *Ledger) findSuspectServers(id coin.ID, held holding) quorum.Set {
	if l.hostView == nil {
		return l.unconfirmedServers[id]
	}
	return l.unconfirmedServers[id] | l.hostView.Load().FindServersAtRisk(held.stamps)
}

// CountSuspect returns the number of coins with any unconfirmed server. While a host
// repairs a recovery that concerns l, that is an estimate if l has over maxSampledCoins.
func (l *Ledger) CountSuspect() (count int) {
	if l.hostView == nil || l.hostView.Load().FindServersAtRisk(l.newestStamps) == 0 {
		return len(l.unconfirmedServers)
	}
	sampledCount := 0
	for id, held := range l.holdings {
		if l.findSuspectServers(id, held) != 0 {
			count++
		}
		sampledCount++
		if sampledCount == maxSampledCoins {
			estimate := int64(max(count, 1)) * int64(len(l.holdings)) / maxSampledCoins
			return max(int(estimate), len(l.unconfirmedServers))
		}
	}
	return count
}

// NewForHost returns the ledger of a host itself. It has no coins, and relies on every server for its accounts' ANs.
func NewForHost() Ledger { return Ledger{} }

// isHost reports whether l is from NewForHost.
func (l *Ledger) isHost() bool { return l.holdings == nil }
