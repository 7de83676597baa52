// Command lodestone-sim runs the deterministic simulator on many seeds, or replays one.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/verify/simulator"
)

// heapLimit is the heap size at which the garbage collector runs. A schedule
// keeps little alive, so collecting by the default ratio would dominate a search.
const heapLimit = 1 << 30

func main() {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(heapLimit)
	os.Exit(int(cli.Execute(context.Background(), newRootCommand(), os.Args[1:])))
}

func newRootCommand() *cobra.Command {
	root := cli.NewGroupCommand("lodestone-sim", "Check the protocol under simulated faults", newSearchCommand(), newReplayCommand())
	root.SilenceErrors, root.SilenceUsage = true, true
	return root
}

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "search",
		Short:   "Run the schedules of consecutive seeds",
		Example: "  lodestone-sim search --count 1000000 --workers 12",
		Args:    cobra.NoArgs,
	}
	firstSeed := command.Flags().Uint64("first", 0, "first seed")
	seedCount := command.Flags().Uint64("count", 10000, "number of seeds")
	workerCount := command.Flags().Uint("workers", uint(runtime.GOMAXPROCS(0)), "number of schedules that run at once")
	maxFailures := command.Flags().Uint("max-failures", 10, "number of failures that end the search")
	timeout := command.Flags().Duration("timeout", time.Minute, "real time after which a schedule fails")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *seedCount == 0 || *workerCount == 0 || *maxFailures == 0 {
			return fmt.Errorf("--count is %d, --workers %d and --max-failures %d, expected at least 1 each", *seedCount, *workerCount, *maxFailures)
		}
		if *timeout <= 0 {
			return fmt.Errorf("--timeout is %v, expected more than 0", *timeout)
		}
		startedAt := time.Now()
		summary := simulator.Search(*firstSeed, *seedCount, int(*workerCount), int(*maxFailures), *timeout)
		printSummary(command.OutOrStdout(), &summary, time.Since(startedAt))
		if len(summary.Failures) > 0 {
			return fmt.Errorf("%d schedules failed; run lodestone-sim replay --shrink %d", len(summary.Failures), summary.Failures[0].Seed)
		}
		return nil
	}
	return command
}

func printSummary(output io.Writer, summary *simulator.Summary, elapsed time.Duration) {
	counts := summary.ScheduleCounts
	fmt.Fprintf(output, "%d schedules (%d with 5 servers, %d with 9, %d with 25) simulated %v in %v\n",
		counts[5]+counts[9]+counts[25], counts[5], counts[9], counts[25], summary.SimulatedTime.Round(time.Second), elapsed.Round(time.Second))
	fmt.Fprintf(output, "Schedules that reached each path:\n%v", &summary.Coverage)
	for _, failure := range summary.Failures {
		fmt.Fprintf(output, "seed %d: %v\n", failure.Seed, failure.Err)
	}
}

func newReplayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "replay SEED|TRACE",
		Short:   "Print every step, message and state change of one seed or named trace",
		Example: "  lodestone-sim replay 42\n  lodestone-sim replay no_issuer_check",
		Args:    cobra.ExactArgs(1),
	}
	shouldShrink := command.Flags().Bool("shrink", false, "first remove the steps that a failure does not need")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		schedule, err := findSchedule(arguments[0])
		if err != nil {
			return err
		}
		if *shouldShrink && simulator.Run(schedule, nil).Err != nil {
			schedule = simulator.Shrink(schedule)
		}
		output := command.OutOrStdout()
		fmt.Fprintf(output, "%s, %+v\n", schedule.Name, schedule.Layout)
		result := simulator.Run(schedule, output)
		fmt.Fprintf(output, "digest %016x\n", result.Digest)
		return result.Err
	}
	return command
}

func findSchedule(name string) (*simulator.Schedule, error) {
	if seed, err := strconv.ParseUint(name, 10, 64); err == nil {
		return simulator.GenerateSchedule(seed), nil
	}
	traces := simulator.GetTraces()
	if index := slices.IndexFunc(traces, func(trace simulator.Schedule) bool { return trace.Name == name }); index >= 0 {
		return &traces[index], nil
	}
	return nil, fmt.Errorf("%.40q is neither a seed nor the name of a trace; internal/verify/simulator/traces*.go holds the traces", name)
}
