package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/testenv"
)

func TestSlowWalletDiskIsNotReportedAsUnreachableServers(t *testing.T) {
	f := acquireFleet(t)
	payer, payee, paymentPath := f.newWallet(), t.TempDir(), filepath.Join(t.TempDir(), "payment")
	payer.mintCoins(1)
	requireNoError(t, os.WriteFile(paymentPath, payer.sendCoins(1).Encode(), 0o600))
	f.runCommand(0, "wallet", "init", "--dir", payee, "--fleet", f.GetFleetPath())

	command := exec.CommandContext(f.newContext(2*longTimeout), testenv.RequireProgram(t, "strace"), "--follow-forks", "--output="+os.DevNull,
		"--trace=fdatasync", "--inject=fdatasync:delay_enter=1s", binaryPath, "wallet", "receive", paymentPath, "--dir", payee, "--timeout=300ms")
	output, _ := command.CombinedOutput()
	if code := cli.ExitCode(command.ProcessState.ExitCode()); code != cli.ExitNoQuorum || !strings.Contains(string(output), "before this wallet had sent a request") {
		t.Errorf("exit code %d, expected %d and the wallet's own delay as the cause; output:\n%s", code, cli.ExitNoQuorum, output)
	}
}
