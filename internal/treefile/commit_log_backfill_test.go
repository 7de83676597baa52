package treefile

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/vfs"
)

func TestEveryConversionGetsABackfill(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tree.db")
	for _, name := range []string{"first conversion", "second conversion"} {
		tag := ComputeTag([]byte(name))
		requireSuccess(t, Create(vfs.OS, path, 0, (*File).MarkConverted))
		f, err := Open(vfs.OS, path)
		requireSuccess(t, err)
		requireSuccess(t, f.OpenCommitLog(vfs.OS, nil))
		requireSuccess(t, f.BackfillTags(func(_ *Transaction, since time.Time, _ TagCounts) ([]Tag, error) {
			if !since.IsZero() {
				t.Errorf("%s: since is %v, expected the zero time", name, since)
			}
			return []Tag{tag}, nil
		}))
		logged, err := f.ListTags()
		requireSuccess(t, err)
		requireSuccess(t, f.Close())
		if logged[tag] == 0 {
			t.Errorf("%s: the commit log lacks its tag, expected a backfill", name)
		}
	}
}
