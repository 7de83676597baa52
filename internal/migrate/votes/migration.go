// Package votes ends the votes that a server stored under the voting rules of v0.4.0 and earlier releases.
// It alone knows those rules. journal/vote-migration.md has the argument for its safety.
//
// A server with such data takes a new incarnation, and then answers no wallet and no query until it has:
//
//  1. compared every coin with all servers that have data, installed each record that the earlier rules make final,
//     and synced;
//  2. seen the same digest of generations and tags from all of them, in the epoch of that comparison, and then
//     discarded its remaining votes and rounds.
//
// If more peers than can be faulty have finished, it discards its votes at once. In both cases an ordinary catch-up
// follows. The only stored progress is the store's migration mark, so a restart begins again with phase 1.
package votes

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"log/slog"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/recovery"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// hashedBlocksPerTick bounds the time for which the digest holds the writer lock, to about 20 ms.
const hashedBlocksPerTick = 256

// Migration is one process's part in the migration. Its methods run under the writer lock.
type Migration struct {
	members *membership.Table
	store   *store.Store
	catchUp *recovery.CatchUp
	logger  *slog.Logger

	isRunning bool
	// wasDiskIntact means that the witness passed when the process started.
	wasDiskIntact bool
	// initialUnservedCount is the lineage's UnservedCount at that time.
	initialUnservedCount int
	// hasSettled means that the process has completed phase 1, and hasFinished that it has discarded its votes.
	hasSettled, hasFinished bool
	// needsLowerHorizon means that the process has lost an AN below the horizon of an incarnation.
	needsLowerHorizon bool
	withdrawnCount    int
	attempt           attempt
	peers             peerStatuses
	waitLog           waitLog
}

// attemptStage is the progress of an attempt.
type attemptStage uint8

const (
	attemptNotStarted attemptStage = iota
	attemptComparing
	attemptHashing
	attemptSettled
	// attemptBlocked means that a coin has unsettled votes although a peer claims to have finished.
	attemptBlocked
)

// attempt is one run of phase 1. Its result counts only in the epoch in which it started.
type attempt struct {
	stage             attemptStage
	epoch             quorum.Epoch
	hasUnsettledVotes bool
	// contradictedCount is the number of own records that are newer than the final one, or its rival.
	contradictedCount int
	// hasher has the blocks before nextBlock, and digest is its sum in attemptSettled.
	hasher    hash.Hash
	nextBlock int
	digest    [sha256.Size]byte
}

// New returns the Migration of a process, and makes catchUp use it. It runs only if coins needs a migration.
func New(members *membership.Table, coins *store.Store, catchUp *recovery.CatchUp, logger *slog.Logger) *Migration {
	m := &Migration{
		members: members, store: coins, catchUp: catchUp, logger: logger,
		isRunning: coins.NeedsMigration(), wasDiskIntact: members.HasCurrentWitness(),
		initialUnservedCount: members.GetLineage().UnservedCount,
	}
	catchUp.SetMigration(m)
	return m
}

// IsRunning reports whether the store has votes of the earlier rules, which no other component may read.
func (m *Migration) IsRunning() bool { return m.isRunning }

// IsAttesting implements recovery.Migration. A process's second incarnation follows a sign that the disk is outdated.
func (m *Migration) IsAttesting() bool {
	return m.isRunning && m.wasDiskIntact && m.members.GetLineage().UnservedCount == m.initialUnservedCount+1
}

// KeepWitness follows the start of the process's first recovery, and each new incarnation. A recovery removes the
// witness, so without it a restarted server would no longer refute a faulty holder's record.
func (m *Migration) KeepWitness() {
	lineage := m.members.GetLineage()
	if m.isRunning && m.wasDiskIntact && !lineage.Discarded && lineage.UnservedCount <= m.initialUnservedCount+1 {
		m.store.SetWitness(lineage.Current)
	}
}

// Reset follows the start of a recovery, which has reset the catch-up.
func (m *Migration) Reset() { m.attempt = attempt{} }

// Tick advances a running migration in membership.PhaseCatchUp. After recovery.OutcomeFinished the caller must start
// a catch-up, and after recovery.OutcomeHorizonTooHigh a recovery.
func (m *Migration) Tick(s *step.Step) recovery.Outcome {
	//safeguard:replace migration-ends-on-more-finishers-than-faults m.members.Size.RollbackBound() => 1
	if m.findPeers(wire.MigrationFinished).Len() > m.members.Size.RollbackBound() {
		return m.finish()
	}
	m.advanceAttempt(s)
	m.sendStatus(s)
	//safeguard:true migration-needs-equal-digests GetStatus
	if m.getOwnStatus().Stage == wire.MigrationSettled && m.GetStatus().Wait == "" {
		return m.finish()
	}
	return recovery.OutcomePending
}

// ChoosePeers implements recovery.Migration.
func (m *Migration) ChoosePeers() quorum.Set {
	//safeguard:false migration-needs-every-server findAbsentPeers
	if m.findAbsentPeers() != 0 || m.findServersWithoutData().Len() > m.members.Size.RollbackBound() {
		return 0
	}
	return m.findPeers(wire.MigrationSettling) | m.findPeers(wire.MigrationSettled)
}

func (m *Migration) advanceAttempt(s *step.Step) {
	a := &m.attempt
	// A comparison continues in a new epoch, so that the next attempt has fewer records to transfer.
	if a.stage != attemptComparing && a.epoch != m.members.GetEpoch() {
		*a = attempt{}
	}
	switch a.stage {
	case attemptNotStarted:
		if m.ChoosePeers() != 0 && !m.members.GetLineage().Discarded {
			*a = attempt{stage: attemptComparing, epoch: m.members.GetEpoch(), hasher: sha256.New()}
			m.catchUp.Start(s.Now)
			m.logger.Info("migration: settling the votes of the earlier release", "votes", m.store.GetCounts().Votes)
		}
	case attemptComparing:
		if m.catchUp.Tick(s) == recovery.OutcomePending {
			return
		}
		a.stage = attemptHashing
		if a.hasUnsettledVotes {
			a.stage = attemptBlocked
		}
	case attemptHashing:
		m.hashBlocks()
	case attemptSettled, attemptBlocked:
	}
}

// SettleCoin implements recovery.Migration.
func (m *Migration) SettleCoin(id coin.ID, state *replica.State, peerReports []quorum.Report) {
	own := state.Report
	own.Fenced = own.Fenced || !m.IsAttesting()
	reports := append(peerReports, own) //nolint:gocritic // The spare capacity is scratch space.
	final := findFinalRecord(m.members.Size, reports)
	switch {
	case final.record == state.Record:
	case final.record.Generation+1 == state.Record.Generation &&
		new(countSupport(state.Record, reports)).isUnproven(m.members.Size):
		m.withdrawRecord(id, state, final.record)
	case final.record.Generation <= state.Record.Generation:
		m.attempt.contradictedCount++
		if m.attempt.contradictedCount <= maxLoggedCoins {
			m.logger.Error("migration: the other servers contradict this server's record", "coin", id,
				"generation", state.Record.Generation, "final_generation", final.record.Generation)
		}
	// If a correct peer has finished, every final record has many holders. A liar must not add one afterwards.
	//safeguard:false migration-settles-no-vote-after-a-finisher
	case final.holderCount < minHolderCount && m.findPeers(wire.MigrationFinished) != 0:
		m.attempt.hasUnsettledVotes = true
	default:
		state.Confirm(final.record)
	}
}

// withdrawRecord turns the record of state, which no other server can accept, into a vote. The AN of previous is lost.
func (m *Migration) withdrawRecord(id coin.ID, state *replica.State, previous quorum.Record) {
	// The horizon is logged before the coin, so it also holds after a crash.
	//safeguard:false withdrawn-record-resets-horizon
	if m.members.ResetHorizon() {
		m.needsLowerHorizon = true
	}
	m.withdrawnCount++
	if m.withdrawnCount <= maxLoggedCoins {
		m.logger.Warn("migration: withdrew a record that only this server holds and no wallet has saved",
			"coin", id, "generation", state.Record.Generation)
	}
	*state = convertRecordToVote(state, previous)
}

// hashBlocks adds the next blocks to the digest of the attempt, and settles it after the last one.
func (m *Migration) hashBlocks() {
	a := &m.attempt
	for range hashedBlocksPerTick {
		block := m.store.FindNextBlock(a.nextBlock)
		if block == wire.BlockLimit {
			a.stage, a.digest, m.hasSettled = attemptSettled, [sha256.Size]byte(a.hasher.Sum(nil)), true
			m.logger.Info("migration: settled; waiting for the same digest from every server")
			return
		}
		if digest, hasRecords := m.catchUp.GetBlockDigest(block); hasRecords {
			a.hasher.Write(binary.LittleEndian.AppendUint32(digest[:], uint32(block)))
		}
		a.nextBlock = block + 1
	}
}

// finish is phase 2. The mark is cleared last, so a crash in between repeats the migration.
func (m *Migration) finish() recovery.Outcome {
	if m.store.IsLoading() || m.store.IsArchiveRequested() {
		return recovery.OutcomePending
	}
	voteCount := m.store.GetCounts().Votes
	// A vote that was not settled here may have won, and its AN may be older than the horizon.
	//safeguard:false unsettled-vote-resets-horizon
	if !m.hasSettled && voteCount > 0 && m.members.ResetHorizon() {
		m.needsLowerHorizon = true
	}
	var ids []coin.ID
	for block := m.store.FindNextBlock(0); block < wire.BlockLimit; block = m.store.FindNextBlock(block + 1) {
		ids = m.store.AppendActive(block, ids[:0])
		for _, id := range ids {
			//safeguard:drop migration-discards-votes
			m.store.Put(id, discardVote(new(m.store.Get(id))))
		}
	}
	m.store.PutNeedsMigration(false)
	m.isRunning, m.hasFinished = false, true
	m.members.RequestHeartbeats()
	m.logger.Info("migration: finished", "discarded_votes", voteCount, "has_settled", m.hasSettled)
	if m.needsLowerHorizon {
		return recovery.OutcomeHorizonTooHigh
	}
	return recovery.OutcomeFinished
}
