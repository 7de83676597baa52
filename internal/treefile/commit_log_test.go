package treefile

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/vfs"
)

func TestCopyFromBeforeTheLossOfTheFileIDIsARollback(t *testing.T) {
	path, tag := filepath.Join(t.TempDir(), "tree.db"), ComputeTag([]byte("key"))
	// commitWithLog returns the lost tags, or nil without a rollback.
	commitWithLog := func(tag Tag) (lost TagCounts) {
		f, err := Open(vfs.OS, path)
		requireSuccess(t, err)
		requireSuccess(t, f.OpenCommitLog(vfs.OS, func(_ *Transaction, lostTags TagCounts) error {
			lost = lostTags
			return nil
		}))
		requireSuccess(t, f.Update(func(rows *Transaction) error {
			rows.AddTag(tag)
			return rows.Put([]byte("row"), tag[:])
		}))
		requireSuccess(t, f.Close())
		return lost
	}
	requireSuccess(t, Create(vfs.OS, path, 0, func(*File) error { return nil }))
	commitWithLog(Tag{1})
	older, err := os.ReadFile(path)
	requireSuccess(t, err)
	f, err := Open(vfs.OS, path)
	requireSuccess(t, err)
	requireSuccess(t, f.Update(func(rows *Transaction) error {
		rows.meta.FileID = 0 // A release without commit logs writes that.
		return rows.Put([]byte("row"), nil)
	}))
	requireSuccess(t, f.Close())
	if lost := commitWithLog(tag); lost != nil {
		t.Fatalf("the return to this release lost the tags %v, expected no rollback", lost)
	}

	for range 2 {
		requireSuccess(t, os.WriteFile(path, older, 0o600))
		if lost := commitWithLog(Tag{2}); lost[tag] == 0 {
			t.Fatalf("the older copy lost the tags %v, expected %v among them", lost, tag)
		}
		if lost := commitWithLog(Tag{3}); lost != nil {
			t.Fatalf("the next start lost the tags %v, expected no rollback", lost)
		}
	}
}
