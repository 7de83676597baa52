package treefile

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/vfs"
)

// The older copy lacks one commit, so an upgrade that counted as a commit would make it look current.
func TestUpgradeHidesNoRollback(t *testing.T) {
	path, tag := filepath.Join(t.TempDir(), "tree.db"), ComputeTag([]byte("key"))
	// commitWithLog returns the lost tags, or nil without a rollback.
	commitWithLog := func(tag Tag, version uint32) (lost TagCounts) {
		f, err := Open(vfs.OS, path)
		requireSuccess(t, err)
		if version == formatVersion {
			requireSuccess(t, f.Upgrade(func(rows *Transaction) error { return rows.Put([]byte("converted"), nil) }))
		}
		requireSuccess(t, f.OpenCommitLog(vfs.OS, func(_ *Transaction, lostTags TagCounts) error {
			lost = lostTags
			return nil
		}))
		requireSuccess(t, f.Update(func(rows *Transaction) error {
			rows.meta.Version = version
			rows.AddTag(tag)
			return rows.Put([]byte("row"), tag[:])
		}))
		requireSuccess(t, f.Close())
		return lost
	}
	requireSuccess(t, Create(vfs.OS, path, 0, func(*File) error { return nil }))
	commitWithLog(Tag{1}, formatVersion-1)
	older, err := os.ReadFile(path)
	requireSuccess(t, err)
	commitWithLog(tag, formatVersion-1)

	for range 2 {
		requireSuccess(t, os.WriteFile(path, older, 0o600))
		if lost := commitWithLog(Tag{2}, formatVersion); lost[tag] == 0 {
			t.Fatalf("the older copy lost the tags %v, expected %v among them", lost, tag)
		}
		if lost := commitWithLog(Tag{3}, formatVersion); lost != nil {
			t.Fatalf("the next start lost the tags %v, expected no rollback", lost)
		}
	}
}
