package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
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

func TestServerThatRecoversAgainAfterItsCheckIsCheckedFirst(t *testing.T) {
	f := startFakeFleet(t, 10)
	f.incarnations[fakeTarget]++
	f.client.HandleNotice(f.buildNotice())
	for server := range f.client.size.All().Without(fakeTarget).Members() {
		f.incarnations[server]++
	}
	// The check of fakeTarget ends while the wallet learns that all others have recovered too.
	f.client.noteIncarnations(0, f.incarnations[0])
	f.runFor(5 * time.Second)
	f.recoverTarget(5)
	f.client.HandleNotice(f.buildNotice())
	f.requireHealedAfter(time.Second)
}
