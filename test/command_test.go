//go:build unix

package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/wallet"
)

// process is a started lodestone command.
type process struct {
	*exec.Cmd
	output bytes.Buffer
}

func (f *testFleet) startCommand(arguments ...string) *process {
	f.t.Helper()
	p := &process{Cmd: exec.CommandContext(f.newContext(2*longTimeout), binaryPath, arguments...)}
	p.Stdout, p.Stderr = &p.output, &p.output
	requireNoError(f.t, p.Start())
	return p
}

// waitForExit returns the exit code, which must be one of expected.
func (p *process) waitForExit(t testing.TB, expected ...cli.ExitCode) cli.ExitCode {
	t.Helper()
	err := p.Wait()
	code := cli.ExitCode(p.ProcessState.ExitCode())
	if !slices.Contains(expected, code) {
		t.Fatalf("%v: exit code %d (%v), expected one of %v; output:\n%s", p.Args[1:], code, err, expected, &p.output)
	}
	return code
}

// killProcess reports whether the kill, and not the command's own exit, ended the process.
func (p *process) killProcess() (isInterrupted bool) {
	_ = p.Process.Kill() // It fails only if the command has exited.
	_ = p.Wait()
	return !p.ProcessState.Exited()
}

// runCommand runs lodestone, checks its exit code and returns its output.
func (f *testFleet) runCommand(expected cli.ExitCode, arguments ...string) string {
	f.t.Helper()
	p := f.startCommand(arguments...)
	p.waitForExit(f.t, expected)
	return p.output.String()
}

func (w *testWallet) buildArguments(arguments ...string) []string {
	return slices.Concat([]string{"wallet", "--dir", w.directory}, arguments)
}

func readPayment(t *testing.T, path string) *wallet.Payment {
	t.Helper()
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	payment, err := wallet.ParsePayment(text)
	requireNoError(t, err)
	return payment
}

func TestRepairCommandTellsNoQuorumFromSpent(t *testing.T) {
	f := acquireFleet(t)
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(1)
	payer.closeWallet()
	oldCopy := &testWallet{directory: filepath.Join(t.TempDir(), "copy")}
	requireNoError(t, exec.Command("cp", "-r", payer.directory, oldCopy.directory).Run())

	f.killServers(listServers(12, 25)...)
	output := f.runCommand(cli.ExitNoQuorum, payer.buildArguments("repair", "--timeout", refusalTimeout.String())...)
	if !strings.Contains(output, "fewer than 13") || strings.Contains(output, "spent") {
		t.Errorf("output with 13 servers down = %q, expected it to name the missing quorum", output)
	}

	f.startServers()
	payer.reopenWallet()
	payee.receivePayment(payer.sendCoins(1), wallet.OutcomeSaved)
	output = f.runCommand(cli.ExitSpent, oldCopy.buildArguments("repair", "--timeout", longTimeout.String())...)
	if !strings.Contains(output, "spent") || strings.Contains(output, "fewer than 13") {
		t.Errorf("output for a spent coin = %q, expected it to say so", output)
	}
	payee.repairCoins()
}

func TestCheckWithTooFewDescriptorsForAllServersNamesThem(t *testing.T) {
	f := acquireFleet(t)
	w := f.newWallet()
	w.mintCoins(200) // A check of this size needs a TCP connection to each server.
	w.closeWallet()
	arguments := slices.Concat([]string{"-c", `ulimit -n 28 && exec "$@"`, "sh", binaryPath}, w.buildArguments("check"))
	output, err := exec.CommandContext(f.newContext(longTimeout), "sh", arguments...).CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("too many open files")) {
		t.Errorf("check ended with error %v, expected it to name the exhausted descriptors; output:\n%s", err, output)
	}
}

func TestTwoProcessesCannotCorruptOneWallet(t *testing.T) {
	const processCount = 8
	f := acquireFleet(t)
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(processCount)
	outputDirectory := t.TempDir()
	getPath := func(index int) string { return filepath.Join(outputDirectory, fmt.Sprint(index)) }
	// The test's own process still has the wallet open.
	f.runCommand(cli.ExitLocked, payer.buildArguments("send", "1", "--yes", "--out", getPath(0))...)
	payer.closeWallet()

	var processes []*process
	for index := range processCount {
		processes = append(processes, f.startCommand(payer.buildArguments("send", "1", "--yes", "--out", getPath(index))...))
	}
	sentCount := 0
	for index, p := range processes {
		if p.waitForExit(t, cli.ExitOK, cli.ExitLocked) == cli.ExitOK {
			// A coin in two payments would be reported as already received.
			payee.receivePayment(readPayment(t, getPath(index)), wallet.OutcomeSaved)
			sentCount++
		}
	}
	payer.reopenWallet()
	if balance := payer.Balance(); sentCount == 0 || balance.Sent != sentCount || balance.Owned != processCount-sentCount {
		t.Errorf("balance after %d sends of %d coins = %+v", sentCount, processCount, balance)
	}
}

func TestReceiveKilledAfterItsVotesIsRunAgain(t *testing.T) {
	f := acquireFleet(t)
	payer := f.newWallet()
	payer.mintCoins(3)
	path := filepath.Join(t.TempDir(), "payment")
	requireNoError(t, os.WriteFile(path, payer.sendCoins(3).Encode(), 0o600))
	payee, p := f.newProxiedWallet()
	payee.closeWallet()
	arguments := payee.buildArguments("receive", path, "--timeout", longTimeout.String())

	p.setFilter(func(m message) bool { return !m.isReply })
	killed := f.startCommand(arguments...)
	f.waitForMessage(p, "vote", func(m message) bool { return m.reply.Op == wire.OpVote })
	if !killed.killProcess() {
		t.Fatalf("receive exited before the kill; output:\n%s", &killed.output)
	}
	p.setFilter(nil)
	payee.reopenWallet()
	if balance := payee.Balance(); balance.Incoming != 3 {
		t.Fatalf("balance after the kill = %+v, expected 3 stored intents", balance)
	}
	payee.closeWallet()

	f.runCommand(cli.ExitOK, arguments...)
	f.runCommand(cli.ExitAlreadyReceived, arguments...)
	payee.reopenWallet()
	if coinCount := len(payee.repairCoins()); coinCount != 3 {
		t.Errorf("the payee owns %d coins, expected 3", coinCount)
	}
}

// readCommitMarker returns the start of the wallet's database, which every commit changes.
func (w *testWallet) readCommitMarker() string {
	w.f.t.Helper()
	content, err := os.ReadFile(filepath.Join(w.directory, "wallet.db"))
	requireNoError(w.f.t, err)
	return string(content[:2*os.Getpagesize()])
}

// Every other kill follows the command's first commit, and the rest are spread over
// the duration of an uninterrupted command. The result must not depend on where they fall.
func TestCommandsKilledAtAnyTimeAreRunAgain(t *testing.T) {
	const minPaymentCount, coinCount = 16, 64
	f := acquireFleet(t)
	payer, payee := f.newWallet(), f.newWallet()
	payer.mintCoins(coinCount)
	payer.closeWallet()
	payee.closeWallet()
	outputDirectory := t.TempDir()
	var durations [2]time.Duration
	// interruptedCounts counts the kills of send and of receive between a commit and the exit.
	var interruptedCounts [2]int
	paymentCount := 0
	for ; paymentCount < minPaymentCount || slices.Contains(interruptedCounts[:], 0); paymentCount++ {
		if paymentCount == coinCount-1 {
			t.Fatalf("%v kills interrupted send and receive after a commit, expected at least 1 each", interruptedCounts)
		}
		key := fmt.Sprint("payment-", paymentCount)
		path := filepath.Join(outputDirectory, key)
		for step, arguments := range [][]string{
			payer.buildArguments("send", "1", "--yes", "--out", path, "--idempotency-key", key),
			payee.buildArguments("receive", path, "--timeout", longTimeout.String(), "--idempotency-key", key),
		} {
			if w := []*testWallet{payer, payee}[step]; paymentCount > 0 {
				markerBefore, killed := w.readCommitMarker(), f.startCommand(arguments...)
				if paymentCount%2 == 0 {
					time.Sleep(durations[step] * time.Duration(paymentCount%minPaymentCount) / (minPaymentCount - 2))
				}
				for start := time.Now(); paymentCount%2 == 1 && w.readCommitMarker() == markerBefore && time.Since(start) < longTimeout; {
					time.Sleep(50 * time.Microsecond)
				}
				if killed.killProcess() && w.readCommitMarker() != markerBefore {
					interruptedCounts[step]++
				}
			}
			start := time.Now()
			f.runCommand(cli.ExitOK, arguments...)
			if paymentCount == 0 {
				durations[step] = time.Since(start)
			}
		}
	}
	t.Logf("%v kills interrupted send and receive after a commit", interruptedCounts)
	payer.reopenWallet()
	payee.reopenWallet()
	if owned := [2]int{len(payer.repairCoins()), len(payee.repairCoins())}; owned != [2]int{coinCount - paymentCount, paymentCount} {
		t.Errorf("payer and payee own %v coins, expected [%d %d]", owned, coinCount-paymentCount, paymentCount)
	}
}
