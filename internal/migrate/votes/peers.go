package votes

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// statusInterval is the time between two copies of an unchanged status.
const statusInterval = 200 * time.Millisecond

// peerStatuses is the exchange of wire.MigrationStatus.
type peerStatuses struct {
	// received holds each peer's latest status. It counts only in its epoch.
	received [coin.MaxServers]wire.MigrationStatus
	sent     wire.MigrationStatus
	resendAt time.Duration
}

// HandleStatus records status. A server that does not migrate answers it, once it has checked its disk.
func (m *Migration) HandleStatus(s *step.Step, from coin.ServerIndex, status *wire.MigrationStatus) {
	m.peers.received[from] = *status
	if !m.isRunning && !status.IsAnswer && m.members.GetPhase() != membership.PhaseIncarnation {
		s.SendTo(from, new(m.getOwnStatus()), step.SendAfterSync|step.SendUrgent)
	}
}

// sendStatus sends the own status if it has changed or is due. The sync before it ends phase 1.
func (m *Migration) sendStatus(s *step.Step) {
	if status := m.getOwnStatus(); status != m.peers.sent || s.Now >= m.peers.resendAt {
		m.peers.sent, m.peers.resendAt = status, s.Now+statusInterval
		s.Send(m.members.Others, &status, step.SendAfterSync|step.SendUrgent)
	}
}

func (m *Migration) getOwnStatus() wire.MigrationStatus {
	status, lineage := wire.MigrationStatus{Epoch: m.members.GetEpoch(), IsAnswer: !m.isRunning}, m.members.GetLineage()
	switch {
	case lineage.Discarded:
		status.Stage = wire.MigrationWithoutData
	case m.isRunning && m.attempt.stage == attemptSettled && m.attempt.epoch == status.Epoch:
		status.Stage, status.Digest = wire.MigrationSettled, m.attempt.digest
	case m.isRunning:
		status.Stage = wire.MigrationSettling
	case m.hasFinished || lineage.LastServed != 0 || m.store.BlockCount() > 0:
		status.Stage = wire.MigrationFinished
	default:
		status.Stage = wire.MigrationWithoutData
	}
	return status
}

// findPeers returns the peers whose status in the current epoch has stage.
func (m *Migration) findPeers(stage wire.MigrationStage) (peers quorum.Set) {
	for peer := range m.members.Others.Members() {
		if status := &m.peers.received[peer]; status.Stage == stage && status.Epoch == m.members.GetEpoch() {
			peers = peers.With(peer)
		}
	}
	return peers
}

// findAbsentPeers returns the peers that are not live, or have no status in the current epoch.
func (m *Migration) findAbsentPeers() (absent quorum.Set) {
	for peer := range m.members.Others.Members() {
		status := &m.peers.received[peer]
		if status.Stage == 0 || status.Epoch != m.members.GetEpoch() || !m.members.GetLivePeers().Has(peer) {
			absent = absent.With(peer)
		}
	}
	return absent
}

// findServersWithoutData includes this server.
func (m *Migration) findServersWithoutData() quorum.Set {
	servers := m.findPeers(wire.MigrationWithoutData)
	if m.members.GetLineage().Discarded {
		servers = servers.With(m.members.Self)
	}
	return servers
}

// findDifferingServers returns the settled servers, this one included, whose digest is not the most frequent one.
func (m *Migration) findDifferingServers() quorum.Set {
	groups := map[[32]byte]quorum.Set{m.attempt.digest: quorum.Set(0).With(m.members.Self)}
	settled, largest := m.findPeers(wire.MigrationSettled), groups[m.attempt.digest]
	for peer := range settled.Members() {
		digest := m.peers.received[peer].Digest
		groups[digest] = groups[digest].With(peer)
		if groups[digest].Len() > largest.Len() {
			largest = groups[digest]
		}
	}
	return settled.With(m.members.Self) &^ largest
}
