package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/report"
)

// The shard stops without closing its connection, as a lost machine does. The server role is killed and starts again with an empty disk.
func TestRolesSurviveALostShardAndAReplacedServer(t *testing.T) {
	directory := t.TempDir()
	basePort, portErr := localfleet.ReservePorts()
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	workloadPath, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	workloadErr := os.WriteFile(workloadPath, []byte(`{"wallets": 20, "coins": 200, "duration_s": 3, "transfers_per_s": 10, "coins_per_payment": {"1": 1}}`), 0o600)
	if err := errors.Join(portErr, listenErr, workloadErr); err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	_ = listener.Close()
	startRole := func(kind string, index int) *exec.Cmd {
		role := newMainCommand(t, kind, "--coordinator", address, "--index", fmt.Sprint(index), "--dir", t.TempDir())
		if kind == "server" {
			role.Args = append(role.Args, "--runtime-root", t.TempDir())
		}
		if err := role.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = role.Wait() })
		return role
	}
	coordinator := newMainCommand(t, "coordinator", "--workload", workloadPath, "--report", reportPath, "--listen", address,
		"--server-hosts", "127.0.0.1", "--base-port", fmt.Sprint(basePort), "--shards", "2", "--role-timeout", "15s")
	progress, err := coordinator.StderrPipe()
	if err := errors.Join(err, coordinator.Start()); err != nil {
		t.Fatal(err)
	}
	var lastServer *exec.Cmd
	for index := range fleet.ServerCount {
		lastServer = startRole("server", index)
	}
	_, lostShard := startRole("wallets", 0), startRole("wallets", 1)
	var output strings.Builder
	for lines := bufio.NewScanner(progress); lines.Scan(); fmt.Fprintln(&output, lines.Text()) {
		if strings.Contains(lines.Text(), "phase ready took") {
			err = errors.Join(lostShard.Process.Signal(syscall.SIGSTOP), lastServer.Process.Kill())
		} else if strings.Contains(lines.Text(), "continuing without server-24") {
			startRole("server", 24)
		}
	}
	exitErr := coordinator.Wait()
	text, readErr := os.ReadFile(reportPath)
	var r report.Report
	if err := errors.Join(err, readErr, json.Unmarshal(text, &r)); err != nil {
		t.Fatal(err)
	}
	expected := []control.RoleFailure{
		{Role: "server-24", Phase: control.PhaseLoad, Reason: "disconnected", IsReplaced: true}, {Role: "wallets-1", Phase: control.PhaseLoad, Reason: "silent for 15s"},
	}
	if exitErr == nil || r.Verdict != report.VerdictIncomplete || !slices.Equal(r.RoleFailures, expected) || len(r.Servers) != fleet.ServerCount ||
		r.CheckCounts["coin_unhealed"] != 100 || r.CheckCounts["repair_without_acknowledgement"] == 0 {
		t.Errorf("exit error is %v, expected an incomplete report with the repaired coins of one shard and the failures %v:\n%s%s", exitErr, expected, &output, r.Summarize())
	}
}
