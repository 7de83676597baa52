package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/wire"
)

// startAfterFleetReboot returns a fleet whose wallet has learned from a payment that every server has recovered.
func startAfterFleetReboot(t *testing.T) *fakeFleet {
	t.Helper()
	f := startFakeFleet(t, 10)
	for server := range f.incarnations {
		f.incarnations[server]++
	}
	f.receiveCoin(100)
	f.runFor(5 * time.Second)
	return f
}

func TestChecksAfterFleetRebootAreSpreadOverNotices(t *testing.T) {
	f := startAfterFleetReboot(t)
	f.requireRequestCount(wire.OpAdmit, 0)
	f.runFor(wire.PollInterval)
	f.requireRequestCount(wire.OpAdmit, checksPerNotice)
	f.runFor(4 * time.Minute)
	f.requireRequestCount(wire.OpAdmit, coin.MaxServers)
	f.requireRequestCount(wire.OpLookup, 0)
	if f.client.ledger.checked != f.incarnations {
		t.Errorf("checked incarnations are %v, expected %v", f.client.ledger.checked, f.incarnations)
	}
}

func TestLaterRecoveryIsNotDeferred(t *testing.T) {
	f := startAfterFleetReboot(t)
	f.recoverTarget(5)
	f.receiveCoin(101)
	f.requireHealedAfter(2 * time.Second)
}

func TestServerWithMostRecoveriesIsCheckedFirst(t *testing.T) {
	f := startFakeFleet(t, 10)
	for server := range f.incarnations {
		f.incarnations[server]++
	}
	f.recoverTarget(5)
	f.client.HandleNotice(f.buildNotice())
	f.requireHealedAfter(time.Second)
	f.requireRequestCount(wire.OpAdmit, checksPerNotice)
}
