package check

import (
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/tally"
)

// Health is the state of a coin in the fleet.
type Health uint8

// The health values.
const (
	// HealthNoQuorum means that too few servers answered to tell.
	HealthNoQuorum Health = iota
	// HealthHealthy means that the coin passes on every server.
	HealthHealthy
	// HealthFractured means that a quorum holds the coin, and some server fails it or is unreachable.
	HealthFractured
	// HealthPending means that some server has a vote for a next owner, or two have the record of one.
	HealthPending
	// HealthSpent means that a quorum shows a later owner.
	HealthSpent
	// HealthUnknownCoin means that a quorum does not have this version of the coin.
	HealthUnknownCoin
)

// String returns the snake-case name of h.
func (h Health) String() string {
	return [...]string{"no_quorum", "healthy", "fractured", "pending", "spent", "unknown_coin"}[h]
}

// ServerState is the state of a coin on one server.
type ServerState uint8

// The server states.
const (
	ServerUnreachable ServerState = iota
	ServerPass
	ServerOlder
	ServerNoNumber
	ServerVoted
	ServerSuperseded
	ServerFenced
)

// String returns the snake-case name of s.
func (s ServerState) String() string {
	return [...]string{"unreachable", "pass", "older", "no_number", "voted", "superseded", "fenced"}[s]
}

// Claim is the public description of an owned coin.
type Claim struct {
	coin.Version
	Root coin.Root
}

// CoinStatus is the result of checking one coin.
type CoinStatus struct {
	coin.Version
	Health  Health
	Servers [coin.MaxServers]ServerState
	// WrongNumberServers holds the servers in ServerNoNumber whose AN has a wrong checksum.
	WrongNumberServers quorum.Set
	// memo is the memo under which the servers show the coin's root.
	memo coin.Memo
	// isSaved means that the attestations show this version as saved.
	isSaved bool
	// isUnspent means that this version is saved, and a quorum attests neither a later record nor a vote for one.
	// That quorum shares a server with every certificate, so the coin has no later owner.
	isUnspent bool
	// hasMovedOn means that a server attests a record after that of the next generation.
	hasMovedOn bool
	// isOwnSuccessor means that this version replaces the held one that was checked.
	isOwnSuccessor bool
	// acknowledgements holds those of the servers' replies. It is nil if none replied.
	acknowledgements *[coin.MaxServers]ledger.Acknowledgement
}

func classifyReport(report *quorum.Report, record quorum.Record) ServerState {
	switch {
	case report.Fenced:
		return ServerFenced
	case report.Record.Generation < record.Generation:
		return ServerOlder
	case report.Record != record:
		return ServerSuperseded
	case report.HasVote:
		return ServerVoted
	case !report.HasNumber:
		return ServerNoNumber
	default:
		return ServerPass
	}
}

// classify sets s from the reports in set, which supply the memo of root. The
// root ownSuccessor, which may be nil, does not count as a later owner.
func (s *CoinStatus) classify(size quorum.Size, set *tally.ReportSet, root coin.Root, ownSuccessor *coin.Root) {
	record := tally.FindRecord(set.Reports[:size], s.Generation, root)
	s.memo = record.Tag.GetMemo()
	passCount := 0
	for server := range set.Answered.Members() {
		if s.Servers[server] = classifyReport(&set.Reports[server], record); s.Servers[server] == ServerPass {
			passCount++
		}
	}
	if passCount == int(size) {
		s.Health, s.isSaved, s.isUnspent = HealthHealthy, true, true
		return
	}
	var buffer [coin.MaxServers]quorum.Report
	reports := set.AppendAttestations(buffer[:0])
	thresholds := size.Thresholds()
	s.isSaved = tally.IsFinal(thresholds, reports, record)
	s.hasMovedOn = hasMovedOn(reports, record.Generation)
	s.isUnspent = s.isSaved && tally.IsUnspent(thresholds, reports, record)
	switch {
	case len(reports) < size.Quorum():
		s.Health = HealthNoQuorum
	case tally.IsSuperseded(thresholds, reports, s.Generation, ownSuccessor):
		s.Health = HealthSpent
	case tally.IsRefuted(thresholds, reports, record):
		s.Health = HealthUnknownCoin
	case tally.IsMoving(thresholds, reports, record):
		s.Health = HealthPending
	case s.isSaved:
		s.Health = HealthFractured
	default:
		s.Health = HealthNoQuorum
	}
}

// hasMovedOn reports whether one of attestations has a record after that of the generation that follows generation.
func hasMovedOn(attestations []quorum.Report, generation coin.Generation) bool {
	return quorum.Count(attestations, func(r *quorum.Report) bool { return r.Record.Generation > generation+1 }) > 0
}

// IsUndecided reports whether the attestations show the coin neither as unspent, nor as spent or unknown.
// A restore takes such a coin neither for owned nor for gone.
func (s *CoinStatus) IsUndecided() bool {
	return !s.isUnspent && s.Health != HealthSpent && s.Health != HealthUnknownCoin
}

// FindServers returns the servers in state.
func (s *CoinStatus) FindServers(state ServerState) (servers quorum.Set) {
	for server := range s.Servers {
		if s.Servers[server] == state {
			servers = servers.With(coin.ServerIndex(server))
		}
	}
	return servers
}

// FindFailingServers returns the servers that answered and on which the coin does not pass.
func (s *CoinStatus) FindFailingServers() quorum.Set {
	return quorum.Size(coin.MaxServers).All() &^ s.FindServers(ServerUnreachable) &^ s.FindServers(ServerPass)
}

// FindConfirmedServers returns the servers on which the coin passed after their latest handled recovery, and the newest stamp of any reply.
func (s *CoinStatus) FindConfirmedServers(l *ledger.Ledger) (confirmed quorum.Set, stamp replica.Stamp) {
	if s.acknowledgements == nil {
		return 0, 0
	}
	for server, ack := range s.acknowledgements {
		if stamp = max(stamp, ack.Stamp); s.Servers[server] == ServerPass && l.IsCurrent(coin.ServerIndex(server), ack) {
			confirmed = confirmed.With(coin.ServerIndex(server))
		}
	}
	return confirmed, stamp
}

// BuildAdoption returns the entry that makes the coin owned, or false if the reports do not show it as saved.
func (s *CoinStatus) BuildAdoption(e *engine.Engine) (ledger.Entry, bool) {
	if !s.isSaved {
		return ledger.Entry{}, false
	}
	confirmed, stamp := s.FindConfirmedServers(&e.Ledger)
	entry := ledger.Entry{Kind: ledger.EntryAdopted, Version: s.Version, Memo: s.memo, UnconfirmedServers: e.Size.All() &^ confirmed, Stamp: uint32(stamp)}
	if held, isHeld := e.Ledger.GetHolding(s.Coin); isHeld {
		entry.Fate = ledger.DeriveFate(held.Generation, s.Generation, e.Config.Seed.GetTenure(s.memo, s.Version))
	}
	return entry, true
}

// BuildRemoval returns the entry that removes the spent coin. During the search of a gap, a coin that has moved
// on from its next owner may have been taken back and spent by the wallet that wrote the backup.
func (s *CoinStatus) BuildRemoval(l *ledger.Ledger) ledger.Entry {
	entry := ledger.Entry{Kind: ledger.EntrySpent, Version: s.Version}
	if s.hasMovedOn && l.IsSearching() {
		entry.Fate = ledger.FateUncertain
	}
	return entry
}

// BuildRemoval is CoinStatus.BuildRemoval for the held version, which set shows as spent.
func BuildRemoval(l *ledger.Ledger, version coin.Version, set *tally.ReportSet) ledger.Entry {
	var buffer [coin.MaxServers]quorum.Report
	status := CoinStatus{Version: version, hasMovedOn: hasMovedOn(set.AppendAttestations(buffer[:0]), version.Generation)}
	return status.BuildRemoval(l)
}
