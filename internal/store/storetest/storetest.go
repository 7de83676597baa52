// Package storetest builds stores for tests.
package storetest

import (
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

// OpenBuilt returns a store in directory whose first coinCount coins have the states of fill.
func OpenBuilt(t testing.TB, fileSystem vfs.FS, directory string, coinCount int, fill func(coin.ID) replica.State) *store.Store {
	t.Helper()
	options := store.Options{
		FS: fileSystem, DataDirectory: filepath.Join(directory, "data"), RuntimeDirectory: filepath.Join(directory, "run"), Parallelism: 4,
	}
	if err := store.Build(options, coinCount, fill); err != nil {
		t.Fatal(err)
	}
	coins, err := store.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = coins.Close() })
	return coins
}
