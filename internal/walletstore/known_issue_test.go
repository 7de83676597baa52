package walletstore

import (
	"os"
	"testing"

	"example.com/lodestone/internal/treefile"
)

// The tests of this file are expected failures: each asserts a known issue, and fails once that is fixed.

func TestUnreadableCommitLogWithoutAWitnessHidesARollback(t *testing.T) {
	for _, isReadable := range []bool{true, false} {
		config := buildConfig(t)
		requireSuccess(t, createStore(t, config).database.Close())
		path := config.getPath(databaseFileName)
		olderFile := readFile(t, path)
		sendAndClose(t, config)
		requireSuccess(t, os.WriteFile(path, olderFile, 0o600))
		if logPath := path + treefile.CommitLogSuffix; !isReadable {
			requireSuccess(t, os.Remove(logPath), os.Mkdir(logPath, 0o700)) // Not even root opens it as a file.
		}
		if gap := sendAndClose(t, config); gap.IsOpen != isReadable {
			t.Errorf("isReadable = %t: the gap is %+v, expected an open one only with a readable log", isReadable, gap)
		}
	}
}
