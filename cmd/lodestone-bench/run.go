package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/verify/bench/hosts"
	"example.com/lodestone/internal/verify/bench/servers"
	"example.com/lodestone/internal/verify/bench/workload"
)

const (
	loopbackHost = "127.0.0.1"
	// defaultThreadCount is the GOMAXPROCS of each process. With one thread per core in
	// each of 25 processes, the schedulers would spend much of the machine spinning.
	defaultThreadCount = 4
	// defaultHostThreadCount stands for a host's machine of eight cores.
	defaultHostThreadCount = 8
	// defaultServerNiceness keeps the threads of 25 servers from starving the wallets, whose retransmissions would then overload them.
	defaultServerNiceness = 10
)

// localRun runs the coordinator and the server and host roles in this process, and each wallet shard in a
// process of its own.
type localRun struct {
	planFlags
	directory, outputDirectory, recordDirectory string
	serverThreadCount, shardThreadCount         int
	hostThreadCount                             int
	serverNiceness                              uint8
}

func newRunCommand() *cobra.Command {
	var run localRun
	command := &cobra.Command{
		Use:     "run",
		Short:   "Run a workload on this machine; exit with 0 only if every check holds",
		Example: "  lodestone-bench run --workload workloads/smoke.json --report reports/smoke.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return run.execute(command, func() error { return run.seedAndRun(command) })
		},
	}
	run.register(command)
	flags := command.Flags()
	flags.StringVar(&run.directory, "dir", "", "`directory` for data and logs (default: the temporary directory)")
	flags.StringVar(&run.outputDirectory, "output-dir", "", "`directory` that keeps logs and CPU profiles (default: they are kept under --dir if the run fails or profiles)")
	flags.IntVar(&run.plan.ShardCount, "shards", 0, "wallet processes (default: enough for the workload, at most one per 4 cores)")
	flags.IntVar(&run.serverThreadCount, "server-threads", min(defaultThreadCount, runtime.NumCPU()), "GOMAXPROCS of each server process")
	flags.Uint8Var(&run.serverNiceness, "server-niceness", defaultServerNiceness, "added to the nice value of each server process, so that wallets get a core first")
	flags.IntVar(&run.shardThreadCount, "shard-threads", min(defaultThreadCount, runtime.NumCPU()), "GOMAXPROCS of each wallet process")
	flags.IntVar(&run.hostThreadCount, "host-threads", min(defaultHostThreadCount, runtime.NumCPU()),
		"GOMAXPROCS of each host")
	registerRecordDirectory(command, &run.recordDirectory)
	return command
}

func (r *localRun) seedAndRun(command *cobra.Command) (err error) {
	r.plan.ServerHosts = []string{loopbackHost}
	r.plan.ShardCount = cmp.Or(r.plan.ShardCount, r.plan.Workload.ChooseShardCount(runtime.NumCPU()/defaultThreadCount))
	if r.plan.BasePort, err = localfleet.ReservePorts(); err != nil {
		return err
	}
	if r.plan.HostAddresses, err = reserveAddresses(r.plan.Workload.Hosts); err != nil {
		return err
	}
	r.plan.RelayAddresses, err = reserveAddresses(r.plan.Workload.CountRelays())
	if err != nil {
		return err
	}
	if err := r.plan.Validate(); err != nil {
		return cli.WithExitCode(cli.ExitUsage, err)
	}
	if err := os.MkdirAll(cmp.Or(r.directory, os.TempDir()), 0o700); err != nil {
		return err
	}
	if r.directory, err = os.MkdirTemp(r.directory, "lodestone-bench-"); err != nil {
		return err
	}
	logger := newLogger(command, "")
	isOutputSeparate := r.outputDirectory != ""
	r.outputDirectory = cmp.Or(r.outputDirectory, r.directory)
	defer func() {
		profileCount := len(r.plan.ProfiledServers) + len(r.plan.ProfiledShards) + len(r.plan.ProfiledHosts)
		if isOutputSeparate || err == nil && profileCount == 0 {
			err = errors.Join(err, os.RemoveAll(r.directory))
		} else {
			logger.Printf("logs and profiles are in %s", r.directory)
		}
	}()
	if err := os.MkdirAll(r.outputDirectory, 0o750); err != nil {
		return err
	}
	// A role removes its data only if it has joined the coordinator.
	defer func() {
		for index := range fleet.ServerCount {
			err = errors.Join(err, r.getServerOptions(index).RemoveData())
		}
	}()
	startedAt := time.Now()
	if err := r.seedServers(); err != nil {
		return err
	}
	logger.Printf("seeded %d coins on %d servers in %.1f s", r.plan.Workload.Coins, fleet.ServerCount, time.Since(startedAt).Seconds())
	return r.runRoles(command)
}

// reserveAddresses returns count loopback addresses, which stay reserved while their processes are down.
func reserveAddresses(count int) (addresses []string, err error) {
	for basePort := 0; len(addresses) < count && err == nil; {
		offset := len(addresses) % workload.PortCount
		if offset == 0 {
			basePort, err = localfleet.ReservePorts()
		}
		addresses = append(addresses, net.JoinHostPort(loopbackHost, strconv.Itoa(basePort+offset)))
	}
	return addresses, err
}

func (r *localRun) getServerOptions(index int) servers.Options {
	return servers.Options{
		Index: index, Directory: r.directory, OutputDirectory: r.outputDirectory, RuntimeRoot: servers.DefaultRuntimeRoot,
		ThreadCount: r.serverThreadCount, Niceness: int(r.serverNiceness), IsSeeded: true,
	}
}

// seedServers writes all data directories in one pass, which derives each coin's tag once.
func (r *localRun) seedServers() error {
	description, err := r.plan.GetFleet()
	if err != nil {
		return err
	}
	directories := map[int]string{}
	for index := range fleet.ServerCount {
		directories[index] = r.getServerOptions(index).GetDataDirectory()
	}
	defer debug.FreeOSMemory()
	return servers.Seed(&r.plan.Workload, description.ID, directories)
}

func (r *localRun) runRoles(command *cobra.Command) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, "0"))
	if err != nil {
		return err
	}
	address := listener.Addr().String()
	var roles sync.WaitGroup
	defer roles.Wait()
	ctx, fail := context.WithCancelCause(command.Context())
	defer fail(nil)
	startRole := func(run func() error) {
		roles.Go(func() {
			if err := run(); err != nil {
				fail(err)
			}
		})
	}
	for index := range fleet.ServerCount {
		startRole(func() error { return servers.RunRole(ctx, address, r.getServerOptions(index)) })
	}
	for index := range r.plan.RelayAddresses {
		startRole(func() error { return servers.RunRelayRole(ctx, address, r.getServerOptions(index)) })
	}
	for index := range r.plan.ShardCount {
		startRole(func() error { return r.runShardProcess(ctx, command, address, index) })
	}
	for index := range r.plan.Workload.Hosts {
		options := hosts.Options{
			Index: index, Directory: r.directory, OutputDirectory: r.outputDirectory, ThreadCount: r.hostThreadCount,
		}
		startRole(func() error { return hosts.RunRole(ctx, address, options) })
	}
	return r.coordinate(ctx, command, listener)
}

func (r *localRun) runShardProcess(ctx context.Context, command *cobra.Command, address string, index int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	process := exec.CommandContext(ctx, executable, "wallets", "--coordinator", address, "--index", strconv.Itoa(index),
		"--dir", r.directory, "--output-dir", r.outputDirectory, "--record", r.recordDirectory)
	process.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", r.shardThreadCount))
	// Setpgid excludes the terminal's SIGINT, after which the SIGTERM of Cancel would end the process before its cleanup.
	process.Stderr, process.SysProcAttr = command.ErrOrStderr(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	process.Cancel, process.WaitDelay = func() error { return process.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	if err := process.Run(); err != nil {
		return fmt.Errorf("wallets-%d: %w", index, err)
	}
	return nil
}
