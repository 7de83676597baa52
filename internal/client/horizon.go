package client

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// acknowledgement is the part of a reply that says when its server held an AN.
type acknowledgement struct {
	incarnation uint32
	stamp       replica.Stamp
}

func getAcknowledgement(reply *wire.Reply) acknowledgement {
	return acknowledgement{reply.Incarnations, reply.Stamp}
}

func (e *Entry) getStamps() wire.Stamps {
	return wire.Stamps{Vote: replica.Stamp(e.Stamp), Repair: replica.Stamp(e.RepairStamp), Repaired: e.RepairedServers}
}

func (e *Entry) setStamps(stamps wire.Stamps) {
	e.Stamp, e.RepairStamp, e.RepairedServers = uint32(stamps.Vote), uint32(stamps.Repair), stamps.Repaired
}

// applyRecovery makes server unconfirmed for each coin whose AN it may have lost by horizon.
func (l *ledger) applyRecovery(server coin.ServerIndex, horizon replica.Stamp) {
	if !l.newestStamps.IsAtRisk(server, horizon) {
		return
	}
	for id, held := range l.holdings {
		if held.stamps.IsAtRisk(server, horizon) {
			l.setUnconfirmedServers(id, l.unconfirmedServers[id].With(server))
		}
	}
}

// isCurrent reports whether ack is not from before a recovery of server that the ledger has applied.
func (l *ledger) isCurrent(server coin.ServerIndex, ack acknowledgement) bool {
	return ack.incarnation >= l.handled[server]
}

// hasConfirmedCoin reports whether the wallet relies on server for any AN.
func (l *ledger) hasConfirmedCoin(server coin.ServerIndex) bool {
	if len(l.holdings) > len(l.unconfirmedServers) {
		return true
	}
	for _, servers := range l.unconfirmedServers {
		if !servers.Has(server) {
			return true
		}
	}
	return false
}

// skipHarmlessRecoveries marks the recoveries of server up to incarnation as handled if the wallet had nothing to lose there.
func (c *Client) skipHarmlessRecoveries(server coin.ServerIndex, incarnation uint32) {
	if incarnation > c.ledger.handled[server] && !c.ledger.hasConfirmedCoin(server) {
		c.commit([]Entry{{Kind: EntryChecked, Server: server, Incarnations: incarnation}}, nil)
	}
}

// appendConfirmation appends the entry that confirms version on servers at stamp, and makes failing unconfirmed, if that is a change.
func (l *ledger) appendConfirmation(entries []Entry, version coin.Version, servers quorum.Set, stamp replica.Stamp, failing quorum.Set) []Entry {
	previous := l.unconfirmedServers[version.Coin]
	entry := Entry{Kind: EntryUnconfirmed, Version: version, UnconfirmedServers: previous&^servers | failing}
	if _, isHeld := l.find(version); !isHeld || entry.UnconfirmedServers == previous {
		return entries
	}
	if confirmed := previous & servers; confirmed != 0 {
		entry.setStamps(wire.Stamps{Repair: stamp, Repaired: confirmed})
	}
	return append(entries, entry)
}

// applyRecoveries marks the coins that recoveries put at risk. It returns false
// if one starts from another incarnation than the ledger's, so that the wallet must poll.
func (c *Client) applyRecoveries(recoveries []wire.Recovery) (isComplete bool) {
	isComplete = true
	for _, recovery := range recoveries {
		switch handled := c.ledger.handled[recovery.Server]; {
		case recovery.To <= handled || !c.size.All().Has(recovery.Server):
		case recovery.From != handled:
			isComplete = false
		default:
			c.commit([]Entry{{Kind: EntryRecovery, Server: recovery.Server, Incarnations: recovery.To, Stamp: uint32(recovery.Horizon)}}, nil)
			if c.ledger.newestStamps.IsAtRisk(recovery.Server, recovery.Horizon) {
				c.repairs.pending = c.repairs.pending.With(recovery.Server)
			}
		}
	}
	return isComplete
}
