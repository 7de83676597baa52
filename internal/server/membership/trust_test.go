package membership

import (
	"errors"
	"math/rand/v2"
	"testing"

	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildOptions(fileSystem *memfs.FS, directory string) store.Options {
	return store.Options{FS: fileSystem, DataDirectory: directory, RuntimeDirectory: directory, Parallelism: 1}
}

// createSource returns a file system with a closed store in /source that has meta.
func createSource(t *testing.T, meta string) *memfs.FS {
	fileSystem := memfs.New()
	coins, err := store.Open(buildOptions(fileSystem, "/source"))
	requireNoError(t, err)
	coins.PutMeta([]byte(meta))
	requireNoError(t, coins.Close())
	return fileSystem
}

func readMeta(t *testing.T, fileSystem *memfs.FS, directory string) []byte {
	coins, err := store.Open(buildOptions(fileSystem, directory))
	requireNoError(t, err)
	meta := coins.GetMeta()
	requireNoError(t, coins.Close())
	return meta
}

func TestRestoreDropsTheTrustMarkDespiteACrash(t *testing.T) {
	original := createSource(t, `{"version":4,"current":7}`)
	requireNoError(t, TrustDisk(buildOptions(original, "/source")))
	for operationNumber, isFinished := 1, false; !isFinished; operationNumber++ {
		fileSystem := original.Clone(true)
		fileSystem.CrashAt(operationNumber)
		err := RestoreDisk(buildOptions(fileSystem, "/data"), "/source")
		if isFinished = err == nil; !isFinished && !errors.Is(err, memfs.ErrCrashed) || isFinished && operationNumber == 1 {
			t.Fatalf("operation %d: error %v, expected a simulated crash", operationNumber, err)
		}
		fileSystem.Crash(rand.New(rand.NewPCG(1, uint64(operationNumber))))
		restored, restoredErr := replica.ParseLineage(readMeta(t, fileSystem, "/data"))
		source, sourceErr := replica.ParseLineage(readMeta(t, fileSystem, "/source"))
		if requireNoError(t, errors.Join(restoredErr, sourceErr)); restored.IsTrusted || isFinished && restored.Current != 7 || !source.IsTrusted {
			t.Fatalf("operation %d: restored %+v from %+v, expected the mark only in the source", operationNumber, restored, source)
		}
	}
}

// The release that wrote the source must open an upgrade's copy.
func TestRestoreKeepsTheVersionOfAnUntrustedLineage(t *testing.T) {
	const expected = `{"version":2,"current":7}`
	fileSystem := createSource(t, expected)
	requireNoError(t, RestoreDisk(buildOptions(fileSystem, "/data"), "/source"))
	if actual := string(readMeta(t, fileSystem, "/data")); actual != expected {
		t.Errorf("restored %s, expected %s", actual, expected)
	}
}
