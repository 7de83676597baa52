package walletformat

import "encoding/json"

// RollbackRecord is version 1 of the file wallet.rollback, which v0.4.0 wrote. It has no gap and no database ID.
type RollbackRecord struct {
	Version int `json:"version"`
	// IsRestoreDue means that the database is an older copy, and that some wallet may not have begun its restore.
	IsRestoreDue bool `json:"restore_due"`
	// LostKeys is the concatenated tags of the keys of the lost sends and mints.
	LostKeys []byte `json:"lost_keys"`
}

// ParseRollbackRecord reports whether text is a RollbackRecord, and decodes it if so.
func ParseRollbackRecord(text []byte) (record RollbackRecord, isValid bool) {
	err := json.Unmarshal(text, &record)
	return record, err == nil && record.Version == 1
}
