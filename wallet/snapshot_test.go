package wallet_test

import (
	"context"
	"path/filepath"
)

// restoredServer is the server that tests and benchmarks restore or wipe.
const restoredServer = 7

// takeSnapshot returns a function that restarts restoredServer with the data that it has now.
func takeSnapshot(ctx context.Context) (restoreServer func()) {
	snapshot := filepath.Join(createDirectory(), "snapshot")
	must(0, localFleet.Snapshot(ctx, restoredServer, snapshot))
	return func() {
		must(0, localFleet.Kill(restoredServer))
		must(0, localFleet.Restore(restoredServer, snapshot))
		startServers()
	}
}
