//go:build unix

package test

import (
	"strings"
	"testing"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

func TestStatusCountsTheTransfersThatReturnedServersMissed(t *testing.T) {
	f := createOwnFleet(t, localfleet.Create)
	f.startServers()
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(50)
	payment := payer.sendCoins(50)
	payer.closeWallet()
	f.killServers(0, 1, 2, 3, 4)
	payee.receivePayment(payment, wallet.OutcomeSaved)
	payee.closeWallet()
	f.startServers()
	if output := f.runCommand(cli.ExitOK, "fleet", "status", "--dir", f.Directory); !strings.Contains(output, "25 of 25 serving; 50 fractured") {
		t.Errorf("expected 50 fractured coins in:\n%s", output)
	}
	if output := f.runCommand(cli.ExitOK, "fleet", "coin", "7", "--dir", f.Directory); !strings.Contains(output, "Servers [0 1 2 3 4] lack the owner's AN") {
		t.Errorf("expected the servers without an AN in:\n%s", output)
	}
}
