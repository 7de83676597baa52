package hosts

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
)

// ProgramName is the os.Args[0] under which the running executable must act as the command lodestone.
const ProgramName = "lodestone"

const (
	healthInterval = 20 * time.Millisecond
	servingTimeout = 30 * time.Minute
)

// process is one run of a host.
type process struct {
	command  *exec.Cmd
	isKilled atomic.Bool
	exited   chan struct{}
	// serving is closed once the host has answered, which took startDuration.
	serving       chan struct{}
	startDuration time.Duration
	// finalUsage is valid after kill.
	finalUsage control.Usage
}

// startProcess sets s.current. It calls s.fail if the host exits by itself.
func (s *supervisor) startProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(s.plan.HostAddresses[s.Index]) // Plan.Validate has checked the address.
	address := net.JoinHostPort(cmp.Or(s.ListenHost, host), port)
	command := &exec.Cmd{
		Path: executable, Args: []string{ProgramName, "wallet", "serve", "--dir", s.directory, "--listen", address},
		Env: os.Environ(), Stdout: s.logFile, Stderr: s.logFile,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	}
	if s.plan.HostsUseTLS {
		path := filepath.Join(s.directory, certificateFileName)
		command.Args = append(command.Args, "--tls-cert", path, "--tls-key", path)
	}
	if s.ThreadCount > 0 {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", s.ThreadCount))
	}
	if slices.Contains(s.plan.ProfiledHosts, s.Index) {
		command.Env = append(command.Env, s.buildProfileVariable())
	}
	startedAt := time.Now()
	if err := command.Start(); err != nil {
		return err
	}
	p := &process{command: command, exited: make(chan struct{}), serving: make(chan struct{})}
	s.current, s.processes = p, append(s.processes, p)
	ctx, cancel := context.WithCancel(s.ctx)
	go func() {
		defer close(p.exited)
		defer cancel()
		_ = command.Wait()
		if !p.isKilled.Load() {
			s.fail(fmt.Errorf("the host process ended by itself with %v; see %s", command.ProcessState,
				s.logFile.Name()))
		}
	}()
	go func() {
		for control.SleepUntil(ctx, time.Now().Add(healthInterval)) == nil {
			if s.client.checkHealth(ctx, s.Index) == nil {
				p.startDuration = time.Since(startedAt)
				close(p.serving)
				return
			}
		}
	}()
	return nil
}

func (p *process) waitUntilServing(ctx context.Context) error {
	select {
	case <-p.serving:
		return nil
	case <-time.After(servingTimeout):
		return fmt.Errorf("the host does not answer after %v", servingTimeout)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *process) getUsage() control.Usage {
	if p.isKilled.Load() {
		return p.finalUsage
	}
	return control.ReadProcessUsage(p.command.Process.Pid)
}

func (p *process) kill() {
	p.finalUsage = p.getUsage()
	p.isKilled.Store(true)
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}
