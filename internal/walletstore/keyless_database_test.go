package walletstore

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"testing"
)

func TestRestoreKeepsOnlyADatabaseOfItsSeed(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for directory, name := range map[string]string{"version1": logFileName, "version2": databaseFileName, "rollback": databaseFileName} {
		for _, isOwn := range []bool{true, false} {
			config, backup := buildConfig(t), sampleBackup
			if backup.IsRestore = true; !isOwn {
				backup.Seed[0]++
			}
			original := readFile(t, "testdata/"+directory+"/"+name)
			requireSuccess(t, os.WriteFile(config.getPath(name), original, 0o600))
			err := Create(t.Context(), config, &backup)
			content, _ := os.ReadFile(config.getPath(name))
			if isKept := bytes.Equal(content, original); isKept != isOwn || isOwn && !errors.Is(err, ErrExists) || !isOwn && err != nil {
				t.Fatalf("%s: error %v and isKept %t, expected isKept and ErrExists only if isOwn, which is %t", directory, err, isKept, isOwn)
			}
			openStore(t, config)
		}
	}
}
