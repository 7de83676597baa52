package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/verify/bench/report"
	"example.com/lodestone/internal/verify/checker"
)

// mainVariable makes the test binary, and the processes that it starts, run main.
const mainVariable = "LODESTONE_BENCH_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// newMainCommand returns a process that runs main, and is killed at the end of the test.
func newMainCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), mainVariable+"=1")
	return command
}

func runCommand(t *testing.T, arguments ...string) (string, error) {
	output, err := newMainCommand(t, arguments...).CombinedOutput()
	return string(output), err
}

func TestRunWithEveryFault(t *testing.T) {
	for _, walletTransport := range []string{"independent", "gateway"} {
		t.Run(walletTransport, func(t *testing.T) { runWithEveryFault(t, walletTransport) })
	}
}

func runWithEveryFault(t *testing.T, walletTransport string) {
	directory := t.TempDir()
	output, err := runCommand(t, "run", "--workload", "testdata/every-fault.json", "--report", filepath.Join(directory, "report.json"),
		"--dir", directory, "--record", directory, "--shards", "2", "--wallet-transport", walletTransport,
		"--server-niceness", "0") // Other packages' tests share the cores.
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	text, readErr := os.ReadFile(filepath.Join(directory, "report.json"))
	page, pageErr := os.ReadFile(filepath.Join(directory, "report.html"))
	var r report.Report
	if err := errors.Join(readErr, pageErr, json.Unmarshal(text, &r)); err != nil {
		t.Fatal(err)
	}
	// The wipe fractures every coin, and each fix takes at least 13 tickets.
	if !r.Passed || r.FracturedCoins != r.Workload.Coins || r.HealedByFix == 0 || r.TicketsIssued < 13 || r.HealSeconds == nil || r.WokenHealSeconds == nil || r.Payments == 0 || r.FailedTransfers != 0 {
		t.Errorf("unexpected report:\n%s", output)
	}
	for _, server := range r.Servers {
		if isRestarted := server.Index >= 5 && server.Index <= 8; isRestarted != (len(server.Starts) == 1) {
			t.Errorf("server %d has the restarts %v", server.Index, server.Starts)
		}
	}
	if !strings.Contains(string(page), "restore_snapshot [7]") {
		t.Error("the page does not mark the restore")
	}
	for _, name := range []string{"probes_with_12_issuers", "probes_with_a_withdrawn_ticket", "probes_with_an_earlier_owner", "probes_with_valid_tickets", "sync_without_system_call"} {
		if r.CheckCounts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
	replayed := checker.NewFindings()
	for _, name := range []string{"wallets-0.jsonl.gz", "wallets-1.jsonl.gz"} {
		findings, err := checker.CheckRecord(filepath.Join(directory, name))
		if replayed.Merge(findings); err != nil || len(findings.Violations) > 0 {
			t.Errorf("%s has the violations %v and the error %v", name, findings.Violations, err)
		}
	}
	for _, rule := range []checker.Rule{checker.RuleSaveWithoutQuorum, checker.RuleUnacknowledgedRepair, checker.RuleUnrecordedHolding, checker.RuleCoinUnhealed} {
		if live := r.CheckCounts[rule.String()]; live == 0 || replayed.Counts[rule.String()] != live {
			t.Errorf("rule %s was checked %d times live and %d times from the record, expected equal counts above 0", rule, live, replayed.Counts[rule.String()])
		}
	}
}

func TestRunRefusesAnUnknownField(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.json")
	if err := os.WriteFile(path, []byte(`{"walets": 3}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := runCommand(t, "run", "--workload", path, "--report", path+".report"); err == nil || !strings.Contains(output, `unknown field "walets"`) {
		t.Errorf("error is %v with output %q, expected the unknown field", err, output)
	}
}

func TestRunDoesNotOverwriteItsWorkload(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.json")
	if err := os.WriteFile(path, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := runCommand(t, "run", "--workload", path, "--report", path)
	if text, _ := os.ReadFile(path); err == nil || string(text) != "{}" {
		t.Errorf("error is %v with output %q, and the workload is now %q", err, output, text)
	}
}

func TestRunInterruptedWhileSeedingRemovesTheDataAndAnEarlierVerdict(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	directory, root := t.TempDir(), newRootCommand()
	reportPaths := []string{filepath.Join(directory, "report.json"), filepath.Join(directory, "report.html")}
	for _, path := range reportPaths {
		if err := os.WriteFile(path, []byte(report.VerdictPassed), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var output strings.Builder
	root.SetErr(&output)
	code := cli.Execute(ctx, root, []string{"run", "--workload", "testdata/every-fault.json", "--report", filepath.Join(directory, "report.json"), "--dir", directory})
	if code != cli.ExitInterrupted || !strings.Contains(output.String(), "seeded") {
		t.Fatalf("exit code is %d, expected %d after seeding:\n%s", code, cli.ExitInterrupted, &output)
	}
	for _, path := range reportPaths {
		if text, err := os.ReadFile(path); strings.Contains(string(text), report.VerdictPassed) || !strings.Contains(string(text), report.VerdictAborted) {
			t.Errorf("%s is %q with error %v, expected only the verdict %s", path, text, err, report.VerdictAborted)
		}
	}
	if paths, err := filepath.Glob(filepath.Join(directory, "*", "*")); err != nil || len(paths) > 0 {
		t.Errorf("the run left %v with error %v, expected no data", paths, err)
	}
}
