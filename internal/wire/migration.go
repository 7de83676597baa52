package wire

import "example.com/lodestone/internal/protocol/quorum"

// MigrationStage is a server's part in the migration of the votes of an earlier release.
type MigrationStage uint8

// The stages.
const (
	// MigrationSettling means that the sender reports such votes, and has not settled them in this epoch.
	MigrationSettling MigrationStage = iota + 1
	// MigrationSettled means that it has settled them in this epoch, and synced the records.
	MigrationSettled
	// MigrationWithoutData means that its disk is empty or discarded, so that it reports nothing.
	MigrationWithoutData
	// MigrationFinished means that it has data, and no such vote.
	MigrationFinished
)

// MigrationStatus is what a migrating server periodically sends to its peers. Any other server answers with its own.
type MigrationStatus struct {
	Epoch quorum.Epoch
	Stage MigrationStage
	// IsAnswer means that the sender does not migrate, and expects no answer.
	IsAnswer bool
	// Digest covers the generation and tag of every coin. It is zero unless Stage is MigrationSettled.
	Digest [32]byte
}

func (*MigrationStatus) getKind() uint8 { return kindMigrationStatus }

func (m *MigrationStatus) code(c *codec) {
	codeFixed(c, &m.Epoch, 8)
	codeVarint(c, &m.Stage)
	c.require(m.Stage >= MigrationSettling && m.Stage <= MigrationFinished)
	c.codeFlags(&m.IsAnswer)
	if m.Stage == MigrationSettled {
		c.codeBytes(m.Digest[:])
	}
}
