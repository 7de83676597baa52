package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/report"
)

// roleProcesses holds the latest process of each role, by its name.
type roleProcesses struct {
	t         *testing.T
	address   string
	processes map[string]*os.Process
}

func (r *roleProcesses) start(kind string, index int) {
	role := newMainCommand(r.t, kind, "--coordinator", r.address, "--index", fmt.Sprint(index), "--dir", r.t.TempDir())
	if kind == "server" {
		role.Args = append(role.Args, "--runtime-root", r.t.TempDir())
	}
	if err := role.Start(); err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { _ = role.Wait() })
	r.processes[fmt.Sprint(kind, "-", index)] = role.Process
}

func (r *roleProcesses) sendSignal(name string, signal syscall.Signal) {
	if err := r.processes[name].Signal(signal); err != nil {
		r.t.Error(err)
	}
}

// stopServerProcess sends SIGSTOP to the server that the role name supervises.
func (r *roleProcesses) stopServerProcess(name string) {
	// A scan of all processes can outlast the phase on a busy machine.
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", r.processes[name].Pid))
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		processID, err := strconv.Atoi(strings.TrimSpace(string(children)))
		if err == nil && syscall.Kill(processID, syscall.SIGSTOP) == nil {
			return
		}
	}
	r.t.Errorf("the server process of %s was not stopped", name)
}

// coordinateRoles runs workloadText with each role in a process, and calls handleLine with each line of the
// coordinator's log. It returns the report, and the coordinator's log and exit error.
func coordinateRoles(t *testing.T, workloadText string, hostCount int, handleLine func(*roleProcesses, string),
	flags ...string,
) (r *report.Report, output string, exitErr error) {
	directory := t.TempDir()
	basePort, portErr := localfleet.ReservePorts()
	hostAddresses, hostErr := reserveAddresses(hostCount)
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	workloadPath, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	workloadErr := os.WriteFile(workloadPath, []byte(workloadText), 0o600)
	if err := errors.Join(portErr, hostErr, listenErr, workloadErr); err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	_ = listener.Close()
	coordinator := newMainCommand(t, append([]string{"coordinator", "--workload", workloadPath, "--report", reportPath,
		"--listen", address, "--server-hosts", "127.0.0.1", "--base-port", fmt.Sprint(basePort), "--shards", "2",
		"--host-addresses", strings.Join(hostAddresses, ",")}, flags...)...)
	progress, err := coordinator.StderrPipe()
	if err := errors.Join(err, coordinator.Start()); err != nil {
		t.Fatal(err)
	}
	roles := &roleProcesses{t, address, map[string]*os.Process{}}
	for kind, count := range map[string]int{"server": fleet.ServerCount, "wallets": 2, "host": hostCount} {
		for index := range count {
			roles.start(kind, index)
		}
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); output += lines.Text() + "\n" {
		handleLine(roles, lines.Text())
	}
	exitErr = coordinator.Wait()
	text, readErr := os.ReadFile(reportPath)
	if err := errors.Join(readErr, json.Unmarshal(text, &r)); err != nil {
		t.Fatal(err)
	}
	return r, output, exitErr
}

// runRoles is coordinateRoles for 200 coins of simulated wallets.
// It expects the verdict INCOMPLETE with expectedFailures.
func runRoles(t *testing.T, transfersPerSecond int, handleLine func(roles *roleProcesses, line string),
	expectedFailures ...control.RoleFailure,
) *report.Report {
	const workloadText = `{"wallets": 20, "coins": 200, "duration_s": 3, "coins_per_payment": {"1": 1}}`
	r, output, exitErr := coordinateRoles(t, workloadText, 0, handleLine,
		"--role-timeout", "15s", "--transfers-per-s", fmt.Sprint(transfersPerSecond))
	if exitErr == nil || r.Verdict != report.VerdictIncomplete || !slices.Equal(r.RoleFailures, expectedFailures) {
		t.Errorf("exit error is %v, expected an incomplete report with the failures %v:\n%s%s",
			exitErr, expectedFailures, output, r.Summarize())
	}
	return r
}

// The shards reach the hosts over TLS, as between machines.
func TestHostRolesServeTheShards(t *testing.T) {
	const workloadText = `{"wallets": 20, "coins": 200, "duration_s": 3, "transfers_per_s": 20, "hosts": 2,
		"coins_per_payment": {"1": 1}}`
	r, output, exitErr := coordinateRoles(t, workloadText, 2, func(*roleProcesses, string) {}, "--skip-idle")
	hasServed := func(host report.Host) bool { return len(host.StartSeconds) == 1 && host.CPUSeconds > 0 }
	if exitErr != nil || !r.Passed || r.Payments == 0 || r.FailedTransfers > 0 || len(r.Hosts) != 2 ||
		!hasServed(r.Hosts[0]) || !hasServed(r.Hosts[1]) {
		t.Errorf("exit error is %v, expected payments between two hosts:\n%s%s", exitErr, output, r.Summarize())
	}
}

// The shard stops without closing its connection, as a lost machine does. The server role is killed and starts again with an empty disk.
func TestRolesSurviveALostShardAndAReplacedServer(t *testing.T) {
	r := runRoles(t, 10, func(roles *roleProcesses, line string) {
		if strings.Contains(line, "phase ready took") {
			roles.sendSignal("wallets-1", syscall.SIGSTOP)
			roles.sendSignal("server-24", syscall.SIGKILL)
		} else if strings.Contains(line, "continuing without server-24") {
			roles.start("server", 24)
		}
	},
		control.RoleFailure{Role: "server-24", Phase: control.PhaseLoad, Reason: "disconnected", IsReplaced: true},
		control.RoleFailure{Role: "wallets-1", Phase: control.PhaseLoad, Reason: "silent for 15s"})
	if len(r.Servers) != fleet.ServerCount || r.CheckCounts["coin_unhealed"] != 100 || r.CheckCounts["repair_without_acknowledgement"] == 0 || r.CheckCounts["unaudited_servers"] != 0 {
		t.Errorf("expected the repaired coins of one shard on all servers, with the counts %v:\n%s", r.CheckCounts, r.Summarize())
	}
}

func TestAuditContinuesWithoutALostServer(t *testing.T) {
	r := runRoles(t, 0, func(roles *roleProcesses, line string) {
		if strings.Contains(line, "phase ready took") {
			roles.sendSignal("server-24", syscall.SIGKILL)
		}
	}, control.RoleFailure{Role: "server-24", Phase: control.PhaseLoad, Reason: "disconnected"})
	if r.CheckCounts["coin_unhealed"] != 200 || r.CheckCounts["unaudited_servers"] != 2 {
		t.Errorf("expected an audit of all coins on the other servers, with the counts %v:\n%s", r.CheckCounts, r.Summarize())
	}
}

// Neither process closes a connection, as on a lost machine. The server stops first, during the idle load, so that the
// audit cannot finish before its role stops too.
func TestAuditContinuesAfterAServerMachineFallsSilent(t *testing.T) {
	r := runRoles(t, 0, func(roles *roleProcesses, line string) {
		if strings.Contains(line, "phase ready took") {
			roles.stopServerProcess("server-24")
		} else if strings.Contains(line, "phase heal took") {
			roles.sendSignal("server-24", syscall.SIGSTOP)
		}
	}, control.RoleFailure{Role: "server-24", Phase: control.PhaseAudit, Reason: "silent for 15s"})
	if r.CheckCounts["coin_unhealed"] != 200 || r.CheckCounts["unaudited_servers"] != 2 {
		t.Errorf("expected an audit of all coins on the other servers, with the counts %v:\n%s", r.CheckCounts, r.Summarize())
	}
}
