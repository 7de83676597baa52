package ledger

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// Acknowledgement is the part of a reply that says when its server held an AN.
type Acknowledgement struct {
	Epoch       quorum.Epoch
	Incarnation uint32
	Stamp       replica.Stamp
	baseline    Baseline
}

// GetAcknowledgement returns that part of reply, which answers a request made at b.
func (b Baseline) GetAcknowledgement(reply *wire.Reply) Acknowledgement {
	return Acknowledgement{reply.Epoch, reply.Incarnations, reply.Stamp, b}
}

// maxStampLead is how far one server's stamp may be ahead of the others' and still stand for them all.
const maxStampLead = replica.Stamp(5 * time.Second / replica.StampUnit)

// SetAcknowledgedStamps gives e stamps that cover the acknowledgements of servers. One that is far ahead
// counts only for its own server, whose wrong clock would otherwise put the coin at risk in every recovery.
func (e *Entry) SetAcknowledgedStamps(servers quorum.Set, acknowledgements []Acknowledgement) {
	var stamps wire.Stamps
	for server := range servers.Members() {
		if stamp := acknowledgements[server].Stamp; stamp > stamps.Repair {
			stamps = wire.Stamps{Vote: stamps.Repair, Repair: stamp, Repaired: quorum.Set(0).With(server)}
		} else {
			stamps.Vote = max(stamps.Vote, stamp)
		}
	}
	//safeguard:true one-peer-stamp-counts-only-for-itself
	if stamps.Repair-stamps.Vote <= maxStampLead {
		stamps = wire.Stamps{Vote: stamps.Repair}
	}
	e.setStamps(stamps)
}

func (e *Entry) getStamps() wire.Stamps {
	return wire.Stamps{Vote: replica.Stamp(e.Stamp), Repair: replica.Stamp(e.RepairStamp), Repaired: e.RepairedServers}
}

func (e *Entry) setStamps(stamps wire.Stamps) {
	e.Stamp, e.RepairStamp, e.RepairedServers = uint32(stamps.Vote), uint32(stamps.Repair), stamps.Repaired
}

// applyRecovery makes server unconfirmed for each coin whose AN it may have lost by horizon.
func (l *Ledger) applyRecovery(server coin.ServerIndex, horizon replica.Stamp) {
	if !l.newestStamps.IsAtRisk(server, horizon) {
		return
	}
	for id, held := range l.holdings {
		//safeguard:false recovery-marks-coins-at-risk
		if held.stamps.IsAtRisk(server, horizon) {
			l.setUnconfirmedServers(id, l.unconfirmedServers[id].With(server))
		}
	}
}

// IsCurrent reports whether ack is not from before a recovery of server that the ledger has applied. A faulty server may state any
// number, but cannot know its replacement's epoch. So if the ledger has learned of a recovery since the request, ack needs the epoch of that message.
func (l *Ledger) IsCurrent(server coin.ServerIndex, ack Acknowledgement) bool {
	current, epoch, noticeEpoch := l.GetBaseline(server), uint32(ack.Epoch), l.noticeEpoch
	if l.hostView != nil {
		view := l.hostView.Load()
		current, noticeEpoch = view.baselines[server], view.noticeEpoch
	}
	hasKnownEpoch := epoch != 0 && (epoch == current.claimEpoch || epoch == noticeEpoch)
	//safeguard:replace acknowledgement-from-before-recovery-confirms-nothing return ack.Incarnation >= current.handled && => return true ||
	//safeguard:true acknowledgement-number-alone-does-not-date-it ack.baseline == current
	return ack.Incarnation >= current.handled && (ack.baseline == current || current.handled <= 1 || hasKnownEpoch)
}

// HasConfirmedCoin reports whether the wallet relies on server for any AN.
func (l *Ledger) HasConfirmedCoin(server coin.ServerIndex) bool {
	if l.isHost() || len(l.holdings) > len(l.unconfirmedServers) {
		return true
	}
	for _, servers := range l.unconfirmedServers {
		if !servers.Has(server) {
			return true
		}
	}
	return false
}

// AppendConfirmation appends the entry that confirms version on servers at stamp, and makes failing unconfirmed, if that is a change.
func (l *Ledger) AppendConfirmation(entries []Entry, version coin.Version, servers quorum.Set, stamp replica.Stamp, failing quorum.Set) []Entry {
	previous := l.GetUnconfirmedServers(version.Coin)
	entry := Entry{Kind: EntryUnconfirmed, Version: version, UnconfirmedServers: previous&^servers | failing}
	if !l.IsHeld(version) || entry.UnconfirmedServers == previous {
		return entries
	}
	if confirmed := previous & servers; confirmed != 0 {
		entry.setStamps(wire.Stamps{Repair: stamp, Repaired: confirmed})
	}
	return append(entries, entry)
}

// GetNewestStamps returns stamps that cover every held coin.
func (l *Ledger) GetNewestStamps() wire.Stamps { return l.newestStamps }

// GetAuditStamp returns the stamp at which the next audit is due, or 0.
func (l *Ledger) GetAuditStamp() replica.Stamp { return l.auditStamp }
