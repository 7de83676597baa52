//go:build unix

package test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/wallet"
)

// rehearseRecovery lets every server recover on a copy of its data. It then resumes the
// original fleet, and leaves each copy at the data directory's path plus copySuffix.
func (f *testFleet) rehearseRecovery(copySuffix string) {
	f.killServers()
	for _, server := range listServersExcept() {
		data := f.GetDataDirectory(server)
		requireNoError(f.t, errors.Join(os.CopyFS(data+".original", os.DirFS(data)), os.RemoveAll(f.GetRuntimeDirectory(server))))
	}
	f.startServers()
	f.killServers()
	for _, server := range listServersExcept() {
		data := f.GetDataDirectory(server)
		requireNoError(f.t, errors.Join(os.Rename(data, data+copySuffix), os.Rename(data+".original", data)))
	}
	f.startServers()
}

func TestDisksFromARehearsalAffectOnlyTheirOwnServers(t *testing.T) {
	f, targets := createOwnFleet(t, localfleet.Create), []int{7, 8}
	f.startServers()
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(3)
	f.rehearseRecovery(".rehearsal")
	payee.receivePayment(payer.sendCoins(3), wallet.OutcomeSaved)

	f.killServers(targets...)
	for _, server := range targets {
		data := f.GetDataDirectory(server)
		requireNoError(t, errors.Join(os.RemoveAll(data), os.Rename(data+".rehearsal", data)))
	}
	f.startServers()
	payer.cancelPayments(3, wallet.OutcomeTaken)
	payee.repairCoins()
	for _, server := range listServersExcept() {
		var expected membership.DiscardCause
		if slices.Contains(targets, server) {
			expected = membership.DiscardForeign
		}
		if cause := f.getStatus(server).DiscardCause; cause != expected {
			t.Errorf("server %d has discard cause %q, expected %q", server, cause, expected)
		}
	}
	if output := f.runCommand(cli.ExitDegraded, "fleet", "status", "--dir", f.Directory); !strings.Contains(output, "Server 7 started on data from another copy of the fleet") {
		t.Errorf("fleet status does not name the cause:\n%s", output)
	}
}
