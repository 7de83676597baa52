package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/report"
	"example.com/lodestone/internal/verify/bench/workload"
)

const (
	defaultBasePort    = 7000
	defaultCoordinator = "127.0.0.1:6999"
	// The default prelude window sustains 40,000 payments a second over the workload's round trip.
	basePreludeWindow           = 1024
	preludeWindowPerMillisecond = 40
)

// planFlags are the flags that run and coordinator share.
type planFlags struct {
	plan                                control.Plan
	workloadPath, reportPath            string
	transfersPerSecond, durationSeconds float64
	// finishedCount is the number of repetitions whose reports are written.
	finishedCount int
}

func (f *planFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.workloadPath, "workload", "", "workload `file`")
	flags.StringVar(&f.reportPath, "report", "", "JSON report `file`; the HTML page is written beside it")
	flags.Float64Var(&f.transfersPerSecond, "transfers-per-s", 0, "replace the workload's transfers_per_s")
	flags.Float64Var(&f.durationSeconds, "duration-s", 0, "replace the workload's duration_s")
	flags.BoolVar(&f.plan.DisablePollSpread, "disable-poll-spread", false, "let a wallet poll as soon as it wakes")
	flags.BoolVar(&f.plan.IsRestoreWarm, "warm-restore", false, "leave a restored data directory in the page cache")
	flags.BoolVar(&f.plan.SkipAudit, "skip-audit", false, "omit the final audit; the verdict is then at best INCOMPLETE")
	flags.BoolVar(&f.plan.SkipIdle, "skip-idle", false, "omit the measurement of the hosts' idle packets")
	flags.IntVar(&f.plan.RepeatCount, "repeat", 1, "run prelude, load and checks this many times on the same fleet, with one numbered report each")
	flags.IntVar(&f.plan.PreludeWindow, "prelude-window", 0,
		"prelude payments of hosts, or groups of 16 coins, in progress (default 1024, plus 40 per ms of rtt_ms)")
	flags.DurationVar(&f.plan.HealTimeout, "heal-timeout", time.Minute, "how long the final checks wait without progress")
	flags.IntSliceVar(&f.plan.ProfiledServers, "profile-servers", nil, "servers that write a CPU profile")
	flags.IntSliceVar(&f.plan.ProfiledShards, "profile-shards", nil, "wallet shards that write a CPU profile")
	flags.IntSliceVar(&f.plan.ProfiledHosts, "profile-hosts", nil, "hosts that write a CPU profile")
	flags.DurationVar(&f.plan.ProfileDuration, "profile-duration", 10*time.Second, "length of the CPU profiles, which start at the first fault")
	requireFlags(command, "workload", "report")
}

// loadWorkload completes the plan from the workload file.
func (f *planFlags) loadWorkload(command *cobra.Command) error {
	w, err := workload.Load(f.workloadPath)
	if err != nil {
		return cli.WithExitCode(cli.ExitInvalidInput, err)
	}
	f.plan.Overrides = map[string]float64{}
	if command.Flags().Changed("transfers-per-s") {
		f.plan.Overrides["transfers_per_s"], w.TransfersPerSecond = w.TransfersPerSecond, f.transfersPerSecond
	}
	if command.Flags().Changed("duration-s") {
		f.plan.Overrides["duration_s"], w.Duration = float64(w.Duration), workload.Seconds(f.durationSeconds)
	}
	if f.plan.PreludeWindow == 0 {
		f.plan.PreludeWindow = basePreludeWindow + int(w.GetSlowestNetwork().RoundTrip*preludeWindowPerMillisecond)
	}
	f.plan.Workload = *w
	return nil
}

func (f *planFlags) getReportPath(repetition int) string {
	if extension := filepath.Ext(f.reportPath); f.plan.RepeatCount > 1 {
		return fmt.Sprintf("%s-%d%s", strings.TrimSuffix(f.reportPath, extension), repetition, extension)
	}
	return f.reportPath
}

// execute loads the workload and calls run. From its start, however it ends, no report of an earlier run remains.
func (f *planFlags) execute(command *cobra.Command, run func() error) error {
	reportInfo, _ := os.Stat(f.reportPath)
	if workloadInfo, _ := os.Stat(f.workloadPath); os.SameFile(reportInfo, workloadInfo) || filepath.Ext(f.reportPath) == ".html" {
		return cli.WithExitCode(cli.ExitUsage, fmt.Errorf("--report is %s, expected a JSON file other than the workload", f.reportPath))
	}
	replaceReports := func(cause error) (err error) {
		for repetition := f.finishedCount + 1; repetition <= max(f.plan.RepeatCount, 1) && err == nil; repetition++ {
			err = report.SaveWithoutResults(f.getReportPath(repetition), f.plan.Workload.Name, cause)
		}
		return err
	}
	err := f.loadWorkload(command)
	if err == nil {
		if err := replaceReports(nil); err != nil {
			return err
		}
		err = run()
	}
	return errors.Join(err, replaceReports(err))
}

// coordinate runs the plan for the roles that connect to listener, and writes the reports.
func (f *planFlags) coordinate(ctx context.Context, command *cobra.Command, listener net.Listener) error {
	var verdict error
	err := control.Coordinate(ctx, listener, &f.plan, newLogger(command, ""), func(repetition control.Repetition) error {
		built := report.Build(&f.plan, repetition)
		if !built.Passed {
			verdict = fmt.Errorf("the verdict is %s; the report lists the findings and the failed roles", built.Verdict)
		}
		// The report comes first, since a closed standard output ends the process.
		if err := built.Save(f.getReportPath(repetition.Number)); err != nil {
			return err
		}
		f.finishedCount = repetition.Number
		_, _ = fmt.Fprint(command.OutOrStdout(), built.Summarize())
		return nil
	})
	if err != nil {
		// After a signal, a role's failure can reach the coordinator before the cancellation does.
		err = cmp.Or(context.Cause(command.Context()), err)
	}
	return errors.Join(err, verdict)
}

func registerFleetFlags(command *cobra.Command, hosts *[]string, basePort *int) {
	command.Flags().StringSliceVar(hosts, "server-hosts", nil, "1 to 25 hosts; server i runs on host i modulo their number")
	command.Flags().IntVar(basePort, "base-port", defaultBasePort, fmt.Sprintf("first of the servers' %d ports", workload.PortCount))
	requireFlags(command, "server-hosts")
}

func newCoordinatorCommand() *cobra.Command {
	var flags planFlags
	var address string
	command := &cobra.Command{
		Use:     "coordinator",
		Short:   "Run the phases of a workload for roles on many machines, and merge their results",
		Example: "  lodestone-bench coordinator --workload workloads/storm-full.json --report storm.json \\\n    --listen 0.0.0.0:6999 --server-hosts $(seq -s, -f server%g 0 24) --shards 16",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.execute(command, func() error {
				if err := flags.plan.Validate(); err != nil {
					return cli.WithExitCode(cli.ExitUsage, err)
				}
				listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(command.Context(), "tcp", address)
				if err != nil {
					return err
				}
				return flags.coordinate(command.Context(), command, listener)
			})
		},
	}
	flags.register(command)
	registerFleetFlags(command, &flags.plan.ServerHosts, &flags.plan.BasePort)
	command.Flags().StringVar(&address, "listen", defaultCoordinator, "`address` at which the roles join")
	flags.plan.HostsUseTLS = true // A host refuses plain HTTP on an address other than loopback.
	command.Flags().StringSliceVar(&flags.plan.HostAddresses, "host-addresses", nil,
		"`host:port` of the HTTP API of each of the workload's hosts")
	command.Flags().StringSliceVar(&flags.plan.RelayAddresses, "relay-addresses", nil,
		"`host:port` of each of the workload's relays; relay i works for server i modulo 25")
	command.Flags().IntVar(&flags.plan.ShardCount, "shards", 1, "number of wallet roles")
	command.Flags().DurationVar(&flags.plan.RoleTimeout, "role-timeout", 2*time.Minute, "silence after which the run continues without a role; with 0, a failed role ends the run")
	command.Flags().IntSliceVar(&flags.plan.PlainServers, "plain-servers", nil, "servers that run as plain-server and have no server role")
	return command
}
