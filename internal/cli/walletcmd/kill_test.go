package walletcmd_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

const stepCount, maxRoundCount = 20, 400

// killingWriter is a standard output whose first write kills the process.
type killingWriter struct{ isAfterOutput bool }

func (w killingWriter) Write(data []byte) (int, error) {
	if w.isAfterOutput {
		_, _ = os.Stdout.Write(data)
	}
	self, _ := os.FindProcess(os.Getpid())
	_ = self.Kill()
	select {}
}

// killedCommand runs one command of each round, and counts what its kills interrupted.
type killedCommand struct {
	t         *testing.T
	directory string
	duration  time.Duration
	// boundaryShare approaches the share of duration at which the command stores its change.
	boundaryShare float64
	// earlyKillCount and lateKillCount count the kills without output before and after the change was stored.
	earlyKillCount, lateKillCount int
}

// runUntil returns the standard output of a command that succeeds, or that is killed after timeout.
func (c *killedCommand) runUntil(timeout time.Duration, arguments ...string) (output []byte, isKilled bool) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(c.t.Context(), "lodestone", append(arguments, "--json")...)
	command.Dir, command.Stdout, command.Stderr = c.directory, &stdout, &stderr
	if err := command.Start(); err != nil {
		c.t.Fatal(err)
	}
	defer time.AfterFunc(timeout, func() { _ = command.Process.Kill() }).Stop()
	if err := command.Wait(); err != nil && command.ProcessState.Exited() {
		c.t.Fatalf("%v: %v: %s", arguments, err, &stderr)
	}
	return stdout.Bytes(), !command.ProcessState.Exited()
}

func (c *killedCommand) runToEnd(arguments ...string) []byte {
	output, isKilled := c.runUntil(time.Minute, arguments...)
	if isKilled {
		c.t.Fatalf("%v did not finish", arguments)
	}
	return output
}

// runWithKill kills the command after a share of its last duration, and continues as docs/cli.md says. The first stepCount
// rounds cover the whole duration. Later ones use boundaryShare, since a late kill may have under a millisecond to hit.
func (c *killedCommand) runWithKill(round int, walletName string, arguments ...string) {
	arguments = append(arguments, "--dir", walletName)
	share, step := float64(round)/stepCount, 1.0/stepCount
	if round >= stepCount {
		share, step = c.boundaryShare, step/4
	}
	output, isKilled := c.runUntil(time.Duration(share*float64(c.duration)), arguments...)
	if round >= stepCount && len(output) > 0 {
		c.boundaryShare -= step
	}
	if isKilled && len(output) > 0 {
		c.runToEnd("wallet", "resume", "--dir", walletName)
	} else if isKilled {
		startTime := time.Now()
		if bytes.Contains(c.runToEnd(arguments...), []byte(`"is_repeat":true`)) {
			c.lateKillCount++
		} else {
			c.earlyKillCount, c.duration, c.boundaryShare = c.earlyKillCount+1, time.Since(startTime), share+step
		}
	}
}

func (c *killedCommand) lacksKills() bool { return c.earlyKillCount == 0 || c.lateKillCount == 0 }

// TestKilledCommandsNeitherLoseNorDoubleCoins runs until each command was killed both
// before and after it stored its change. testdata/killed.txtar has the kills around the output.
func TestKilledCommandsNeitherLoseNorDoubleCoins(t *testing.T) {
	directory := t.TempDir()
	servers, err := localfleet.Create(filepath.Join(directory, "fleet"), localfleet.Options{Binary: "lodestone"})
	if err != nil {
		t.Fatal(err)
	}
	defer servers.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := errors.Join(servers.Start(), servers.WaitUntilServing(ctx)); err != nil {
		t.Fatal(err)
	}
	mint, send, receive := &killedCommand{t: t, directory: directory}, &killedCommand{t: t, directory: directory}, &killedCommand{t: t, directory: directory}
	for _, name := range []string{"payer", "payee"} {
		mint.runToEnd("wallet", "init", "--dir", name, "--fleet", servers.GetFleetPath())
	}
	roundCount := 0
	for ; roundCount < stepCount || slices.ContainsFunc([]*killedCommand{mint, send, receive}, (*killedCommand).lacksKills); roundCount++ {
		if roundCount == maxRoundCount {
			t.Fatalf("a command lacks an early or a late kill: mint %+v, send %+v, receive %+v", mint, send, receive)
		}
		file := fmt.Sprintf("payment-%d", roundCount)
		mint.runWithKill(roundCount, "payer", "mint", "3", "--key", servers.GetMintKeyPath(), "--yes")
		send.runWithKill(roundCount, "payer", "wallet", "send", "2", "--out", file, "--yes")
		receive.runWithKill(roundCount, "payee", "wallet", "receive", file, "--idempotency-key", file)
	}
	t.Logf("%d rounds", roundCount)
	for name, expectedCount := range map[string]int{"payer": roundCount, "payee": 2 * roundCount} {
		w, err := wallet.Open(t.Context(), filepath.Join(directory, name), wallet.Options{})
		if err != nil {
			t.Fatal(err)
		}
		page, err := w.Coins(wallet.CoinQuery{State: wallet.StateOwned})
		if err = errors.Join(err, w.Close()); err != nil || len(page.Coins) != expectedCount || int(page.Coins[expectedCount-1].ID) >= 3*roundCount {
			t.Errorf("%s owns %v with error %v, expected %d coins with IDs below %d", name, page.Coins, err, expectedCount, 3*roundCount)
		}
	}
}
