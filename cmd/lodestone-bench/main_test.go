package main

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/verify/bench/report"
	"example.com/lodestone/internal/verify/bench/workload"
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

// runWorkload runs testdata/every-fault.json after change, on two shards, and expects it to pass, also from
// its record.
func runWorkload(t *testing.T, change func(*workload.Workload)) (r *report.Report, page string) {
	directory := t.TempDir()
	w, err := workload.Load("testdata/every-fault.json")
	if err != nil {
		t.Fatal(err)
	}
	change(w)
	workloadPath, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	text, err := json.Marshal(w)
	if err := errors.Join(err, os.WriteFile(workloadPath, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	output, err := runCommand(t, "run", "--workload", workloadPath, "--report", reportPath,
		"--dir", directory, "--record", directory, "--shards", "2",
		"--server-niceness", "0") // Other packages' tests share the cores.
	t.Log(output)
	text, readErr := os.ReadFile(reportPath)
	html, pageErr := os.ReadFile(filepath.Join(directory, "report.html"))
	if err := errors.Join(err, readErr, pageErr, json.Unmarshal(text, &r)); err != nil {
		t.Fatal(err)
	}
	checkReport(t, r)
	checkRecord(t, r, directory)
	return r, string(html)
}

func TestRunWithEveryFault(t *testing.T) {
	r, page := runWorkload(t, func(*workload.Workload) {})
	if r.WokenHealSeconds == nil || r.WakeToHealP99Seconds == nil || r.FaultWakes == 0 || r.Suspensions != 0 {
		t.Error("expected woken wallets, and no suspended ones")
	}
	if !strings.Contains(page, "restore_snapshot [7]") {
		t.Error("the page does not mark the restore")
	}
}

// addRegions makes a quorum 40 ms distant from the wallets.
func addRegions(w *workload.Workload) {
	w.Regions = workload.Regions{
		ServerCounts: []int{5, 20}, WalletRoundTrips: []workload.Milliseconds{0, 40},
		PeerRoundTrips: [][]workload.Milliseconds{{0, 20}, {20, 0}},
	}
}

func TestRunWithSleepingWalletsAndAColdVolume(t *testing.T) {
	const restoreIndex, wakeIndex = 7, 9
	r, _ := runWorkload(t, func(w *workload.Workload) {
		addRegions(w)
		w.Sleep, w.NATTimeout = workload.Sleep{SuspendedFraction: 0.8, AwakeDuration: 0.5}, 30
		// The snapshot precedes a prelude. Its coins alone take 1.56 s to read; the size of its log depends on timing.
		w.Coins = 4000
		restore := &w.Faults[restoreIndex]
		restore.StaleChanges, restore.StartDelay, restore.ReadRate = 200, 1, 0.1
		w.Faults[wakeIndex].WakeRate, w.Faults[wakeIndex].Duration = 10, 1
	})
	if r.Suspensions == 0 || r.FaultWakes == 0 || r.FracturedWakes == 0 || r.OnlineFracturedCoins >= r.FracturedCoins {
		t.Error("expected wallets that slept through the faults, woke and were suspended again")
	}
	if *r.QuietP50 < 40 || r.CheckCounts["reported_saves"] < 110 {
		t.Errorf("quiet_p50_ms is %v and reported_saves %d, expected at least the region's 40 and the prelude's 110",
			*r.QuietP50, r.CheckCounts["reported_saves"])
	}
	if startedAt := r.Servers[7].Starts[0].At; startedAt < 4 || *r.TableLoadSeconds < 1.5 {
		t.Errorf("server 7 started at %v s and loaded for %v s, expected at least 4 and 1.5", startedAt,
			*r.TableLoadSeconds)
	}
}

func TestRunWithHosts(t *testing.T) {
	const restoreIndex = 7
	r, _ := runWorkload(t, func(w *workload.Workload) {
		addRegions(w)
		w.Hosts, w.NATTimeout, w.Faults[restoreIndex].StaleChanges = 2, 30, 200
	})
	if len(r.Hosts) != 2 || r.Hosts[0].Kills+r.Hosts[1].Kills != 1 {
		t.Fatalf("the hosts are %+v, expected two, of which one was killed", r.Hosts)
	}
	for _, host := range r.Hosts {
		if len(host.StartSeconds) != 1+host.Kills || host.CPUSeconds == 0 {
			t.Errorf("the host is %+v, expected CPU time, and a start after each kill", host)
		}
	}
	saveCount := r.CheckCounts["reported_saves"]
	if saveCount < int64(110+r.Payments) || r.CheckCounts["saved_without_quorum"] != 0 {
		t.Errorf("hosts reported %d saves, expected all, and those of %d payments and the prelude", saveCount,
			r.Payments)
	}
	if *r.QuietP50 < 40 || r.Datagrams == 0 {
		t.Errorf("quiet_p50_ms is %v with %d datagrams, expected at least the region's 40", *r.QuietP50, r.Datagrams)
	}
}

func TestRunWithRelays(t *testing.T) {
	r, _ := runWorkload(t, func(w *workload.Workload) {
		addRegions(w)
		w.Relays, w.NATTimeout = 1, 30
		w.Faults = append(w.Faults, workload.Fault{At: 2.5, Kind: workload.KillRelays, Fraction: 0.2, Duration: 1},
			workload.Fault{At: 3, Kind: workload.PauseRelays, Fraction: 0.2})
	})
	if r.Relays.Polls == 0 || r.Relays.Faults != 10 {
		t.Errorf("the relays are %+v, expected polls and 10 faults", r.Relays)
	}
}

func checkReport(t *testing.T, r *report.Report) {
	// The wipe fractures every coin, and each fix takes at least 13 tickets.
	if !r.Passed || r.FracturedCoins != r.Workload.Coins || r.HealedByFix == 0 || r.TicketsIssued < 13 ||
		r.HealSeconds == nil || r.Payments == 0 || r.FailedTransfers != 0 {
		t.Fatal("unexpected report")
	}
	if *r.ConfirmedSeconds < *r.HealSeconds || *r.ConfirmedSeconds == math.MaxFloat64 {
		t.Errorf("confirmed_seconds is %v, expected a finite time of at least %v", *r.ConfirmedSeconds, *r.HealSeconds)
	}
	for _, server := range r.Servers {
		if isRestarted := server.Index >= 5 && server.Index <= 8; isRestarted != (len(server.Starts) == 1) {
			t.Errorf("server %d has the restarts %v", server.Index, server.Starts)
		}
	}
	for _, name := range []string{"probes_with_12_issuers", "probes_with_a_withdrawn_ticket", "probes_with_an_earlier_owner", "probes_with_valid_tickets", "sync_without_system_call"} {
		if r.CheckCounts[name] == 0 {
			t.Errorf("the count of %s is 0", name)
		}
	}
}

func checkRecord(t *testing.T, r *report.Report, directory string) {
	replayed := checker.NewFindings()
	for _, name := range []string{"wallets-0.jsonl.gz", "wallets-1.jsonl.gz"} {
		findings, err := checker.CheckRecord(filepath.Join(directory, name))
		if replayed.Merge(findings); err != nil || len(findings.Violations) > 0 {
			t.Errorf("%s has the violations %v and the error %v", name, findings.Violations, err)
		}
	}
	rules := []checker.Rule{checker.RuleDoubleSave, checker.RuleUnrecordedHolding, checker.RuleCoinUnhealed}
	if r.Workload.Hosts == 0 {
		rules = append(rules, checker.RuleSaveWithoutQuorum, checker.RuleUnacknowledgedRepair)
	}
	for _, rule := range rules {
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
