package ledger

import (
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// tentativeRecovery is a server's incarnation number that only reporter has stated. The wallet acts on
// it at once, but has a second server's notice verify it, since a false one would hide lost ANs.
type tentativeRecovery struct {
	// epoch is that of the reply that stated number.
	epoch  quorum.Epoch
	number uint32
	// horizon is the lowest that was applied since the wallet learned of number.
	horizon  replica.Stamp
	reporter coin.ServerIndex
	// isStored means that number is from the server's own reply, at a time when the wallet had nothing to lose there.
	isStored bool
}

// Baseline is what the ledger knew of one server's recoveries when a request to that server was made.
type Baseline struct {
	handled uint32
	// claimEpoch is the low half of the epoch in which only that server or a relay has stated handled, or 0.
	claimEpoch uint32
}

// GetBaseline returns the Baseline of a new request to server.
func (l *Ledger) GetBaseline(server coin.ServerIndex) Baseline {
	if l.hostView != nil {
		return l.hostView.Load().baselines[server]
	}
	baseline := Baseline{handled: l.GetHandled(server)}
	if tentative := l.tentative[server]; tentative.reporter == server {
		baseline.claimEpoch = uint32(tentative.epoch)
	}
	if relayed := l.getRelayed(server); relayed.number > l.tentative[server].number {
		baseline.claimEpoch = uint32(relayed.epoch)
	}
	return baseline
}

// buildTentativeEntry returns the entry that stores the number which server has stated as its own in epoch.
func (l *Ledger) buildTentativeEntry(server coin.ServerIndex, number uint32, epoch quorum.Epoch) Entry {
	return Entry{Kind: EntryChecked, Server: server, Incarnations: l.handled[server], Stamp: number, Reference: uint64(epoch)}
}

// applyIncarnations applies the numbers in an EntryChecked or EntryRecovery, which replace a stored tentative one.
func (l *Ledger) applyIncarnations(entry *Entry) {
	server := entry.Server % coin.MaxServers
	l.handled[server] = entry.Incarnations
	if l.getRelayed(server).number <= entry.Incarnations {
		l.forgetRelayed(server)
	}
	if entry.Kind == EntryChecked && entry.Stamp > entry.Incarnations {
		lazymap.Put(&l.tentative, server, tentativeRecovery{epoch: quorum.Epoch(entry.Reference), number: entry.Stamp, reporter: server, isStored: true})
	} else if l.tentative[server].isStored {
		lazymap.Delete(&l.tentative, server)
	}
}

// GetHandled returns the highest incarnation number of server whose horizon has been applied, even on one server's word.
func (l *Ledger) GetHandled(server coin.ServerIndex) uint32 {
	return max(l.handled[server], l.tentative[server].number, l.getRelayed(server).number)
}

// ListHandled returns GetHandled of every server.
func (l *Ledger) ListHandled() [coin.MaxServers]uint32 {
	handled := l.handled
	for key := range l.tentative {
		handled[key%relayedOffset] = l.GetHandled(key % relayedOffset)
	}
	return handled
}

// ListHandledFor returns the numbers for a poll of reporter. They omit what only another server has stated, so that the answer verifies that.
func (l *Ledger) ListHandledFor(reporter coin.ServerIndex) [coin.MaxServers]uint32 {
	handled := l.handled
	for server, tentative := range l.tentative {
		if tentative.reporter == reporter {
			handled[server] = tentative.number
		}
	}
	return handled
}

// AcceptRecovery returns the entry, if any, for recovery in a notice of reporter in epoch. It returns
// false if recovery does not start at the number for a poll of reporter, so that the wallet must poll.
func (l *Ledger) AcceptRecovery(recovery wire.Recovery, reporter coin.ServerIndex, epoch quorum.Epoch) (entries []Entry, isComplete bool) {
	server := recovery.Server
	stored, known := l.handled[server], l.ListHandledFor(reporter)[server]
	if recovery.To <= known {
		return nil, true
	}
	//safeguard:false recovery-applies-only-after-handled-one
	if recovery.From != known && recovery.From != stored {
		return nil, false
	}
	entry := Entry{Kind: EntryRecovery, Server: server, Incarnations: stored, Stamp: uint32(recovery.Horizon)}
	tentative, exists := l.tentative[server]
	if exists && tentative.reporter != reporter {
		entry.Incarnations = min(tentative.number, recovery.To)
	}
	switch {
	case recovery.To > tentative.number:
		tentative = tentativeRecovery{epoch: epoch, number: recovery.To, horizon: recovery.Horizon, reporter: reporter}
		if l.isAppliedForRelay(recovery, epoch) {
			entry.Kind, entry.Stamp = EntryChecked, 0
		}
	case recovery.Horizon < tentative.horizon:
		tentative.horizon = recovery.Horizon
	// A faulty server may state as its own the number that its replacement takes later, but cannot know that epoch.
	case tentative.reporter != server || tentative.epoch == epoch:
		entry.Kind, entry.Stamp = EntryChecked, 0
	}
	l.noticeEpoch = uint32(epoch)
	if lazymap.Put(&l.tentative, server, tentative); tentative.number == entry.Incarnations {
		lazymap.Delete(&l.tentative, server)
	}
	return []Entry{entry}, true
}

// AcceptIncarnation returns the entry, if any, that follows from the incarnation number in a reply of server to a request made
// at baseline. A lower number shows the handled one to be false, so that it may have hidden any recovery. A higher one counts
// as handled if the wallet has nothing to lose on server, unless the reply may be from before a recovery that it has applied.
func (l *Ledger) AcceptIncarnation(server coin.ServerIndex, baseline Baseline, reply *wire.Reply) []Entry {
	switch handled := l.GetHandled(server); {
	case l.hostView != nil:
	//safeguard:false wallet-lowers-false-incarnation-number reply
	case reply.Incarnations < baseline.handled && handled == baseline.handled:
		lazymap.Delete(&l.tentative, server)
		l.forgetRelayed(server)
		return []Entry{{Kind: EntryRecovery, Server: server, Incarnations: min(reply.Incarnations, l.handled[server])}}
	//safeguard:false only-wallet-with-nothing-to-lose-skips-recovery l.HasConfirmedCoin(server)
	case reply.Incarnations <= handled || baseline != l.GetBaseline(server) || l.HasConfirmedCoin(server):
	// Every server that serves has taken incarnation 1.
	case reply.Incarnations == 1:
		return []Entry{{Kind: EntryChecked, Server: server, Incarnations: 1}}
	default:
		return []Entry{l.buildTentativeEntry(server, reply.Incarnations, reply.Epoch)}
	}
	return nil
}
