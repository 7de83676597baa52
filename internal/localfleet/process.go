package localfleet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/fileowner"
)

// stopTimeout is how long Stop waits for a graceful exit before it kills.
const stopTimeout = 10 * time.Second

// child is a process that this Fleet started.
type child struct {
	process *os.Process
	exited  chan struct{}
}

func (c *child) isRunning() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// service is a server or a relay, whichever process has started it.
type service struct {
	// command is the group of its run command.
	name, command string
	// lockDirectory is where daemon.FindProcess finds it.
	directory, lockDirectory, logPath string
	// child points to nil unless the Fleet has started it.
	child **child
}

func (f *Fleet) describeServer(server int) service {
	return service{
		name: fmt.Sprint("server ", server), command: "server", directory: f.GetServerDirectory(server),
		lockDirectory: f.GetDataDirectory(server), logPath: f.GetLogPath(server), child: &f.children[server],
	}
}

// IsRunning reports whether server is known to run, here or in a container.
func (f *Fleet) IsRunning(server int) bool { return f.describeServer(server).isRunning() }

func (s service) isRunning() bool {
	processID, err := s.findProcess()
	return processID != 0 || errors.Is(err, daemon.ErrOtherNamespace)
}

// findProcess returns 0 and a nil error if s is not running.
func (s service) findProcess() (int, error) {
	if started := *s.child; started != nil && started.isRunning() {
		return started.process.Pid, nil
	}
	processID, err := daemon.FindProcess(s.lockDirectory)
	if errors.Is(err, daemon.ErrNotRunning) {
		return 0, nil
	}
	return processID, err
}

// Start starts those of servers that are not running. It does not wait for them to serve.
func (f *Fleet) Start(servers ...int) error {
	for _, server := range listServers(servers) {
		if f.IsRunning(server) {
			continue
		}
		if err := f.startService(f.describeServer(server)); err != nil {
			return fmt.Errorf("start server %d: %w", server, err)
		}
	}
	return nil
}

func (f *Fleet) startService(s service) error {
	logFile, err := os.OpenFile(s.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	if err := fileowner.Find(s.directory).Assign(s.logPath); err != nil {
		return err
	}
	command := exec.Command(f.options.Binary, s.command, "run", "--dir", s.directory, "--fleet", f.GetFleetPath())
	// 25 runtimes that each assume the whole machine waste it on spinning threads. A later entry overrides this one.
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(2, runtime.GOMAXPROCS(0)/8))}, os.Environ()...)
	command.Env = append(command.Env, f.options.Environment...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, buildProcessAttributes(f.options.Detach)
	if err := command.Start(); err != nil {
		return err
	}
	started := &child{command.Process, make(chan struct{})}
	*s.child = started
	go func() {
		_ = command.Wait() // checkExit reports the cause from the log.
		close(started.exited)
	}()
	return nil
}

// checkExit returns an error with the last log line of s if the Fleet started it and it has exited by itself.
func (s service) checkExit() error {
	if started := *s.child; started == nil || started.isRunning() {
		return nil
	}
	log, _ := os.ReadFile(s.logPath)
	log = bytes.TrimSpace(log)
	return fmt.Errorf("%s exited; %s ends with: %s", s.name, s.logPath, log[bytes.LastIndexByte(log, '\n')+1:])
}

func (s service) sendSignal(signal os.Signal) error {
	processID, err := s.findProcess()
	if processID == 0 {
		return err
	}
	process, err := os.FindProcess(processID)
	if err == nil {
		err = errors.Join(process.Signal(signal), process.Release())
	}
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}

// endProcess sends signals to s and waits up to stopTimeout for its exit.
func (s service) endProcess(signals ...os.Signal) error {
	for _, signal := range signals {
		if err := s.sendSignal(signal); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(stopTimeout); s.isRunning(); time.Sleep(pollInterval / 5) {
		if time.Now().After(deadline) {
			return fmt.Errorf("still running %v after signal %q", stopTimeout, signals[0])
		}
	}
	*s.child = nil
	return nil
}

func (s service) stop() error {
	if s.endProcess(stopSignal, resumeSignal) == nil {
		return nil
	}
	return s.kill()
}

func (s service) kill() error { return s.endProcess(os.Kill) }

// Stop ends servers gracefully, or kills those that take more than 10 s, and waits for their exit.
func (f *Fleet) Stop(servers ...int) error {
	return forEachServer(servers, func(server int) error { return f.describeServer(server).stop() })
}

// Kill ends servers with SIGKILL and waits for their exit.
func (f *Fleet) Kill(servers ...int) error {
	return forEachServer(servers, func(server int) error { return f.describeServer(server).kill() })
}

// Restart is Kill, then Start.
func (f *Fleet) Restart(servers ...int) error {
	if err := f.Kill(servers...); err != nil {
		return err
	}
	return f.Start(servers...)
}

// Pause freezes servers with SIGSTOP.
func (f *Fleet) Pause(servers ...int) error {
	return forEachServer(servers, func(server int) error { return f.describeServer(server).sendSignal(pauseSignal) })
}

// Resume continues paused servers.
func (f *Fleet) Resume(servers ...int) error {
	return forEachServer(servers, func(server int) error { return f.describeServer(server).sendSignal(resumeSignal) })
}
