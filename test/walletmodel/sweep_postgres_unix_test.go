//go:build unix

package walletmodel_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/wallet"
)

// TestMoneyInvariantsHoldOnPostgres runs fewer seeds of TestMoneyInvariantsHoldUnderStoreFaults with the host on PostgreSQL.
func TestMoneyInvariantsHoldOnPostgres(t *testing.T) {
	server := testenv.StartPostgres(t, "max_connections=300", "fsync=off")
	var mutex sync.Mutex
	databaseCount := 0
	runSweeps(t, max(*sweepCount/4, min(*sweepCount, len(storeFaultKinds))), func() wallet.DatabaseOptions {
		mutex.Lock()
		defer mutex.Unlock()
		databaseCount++
		name := fmt.Sprint("host_", databaseCount)
		server.Execute("CREATE DATABASE " + name + " OWNER lodestone")
		return wallet.DatabaseOptions{
			URL:      strings.Replace(server.GetURL(), "/lodestone?", "/"+name+"?", 1),
			Password: testenv.PostgresPassword,
			Lease:    10 * time.Minute, // Closing a host releases it, and no load may end it.
		}
	})
}
