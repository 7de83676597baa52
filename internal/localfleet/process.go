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

// child is a server process that this Fleet started.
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

// IsRunning reports whether server is known to run, here or in a container.
func (f *Fleet) IsRunning(server int) bool {
	processID, err := f.findProcess(server)
	return processID != 0 || errors.Is(err, daemon.ErrOtherNamespace)
}

// findProcess returns 0 and a nil error if server is not running.
func (f *Fleet) findProcess(server int) (int, error) {
	if started := f.children[server]; started != nil && started.isRunning() {
		return started.process.Pid, nil
	}
	processID, err := daemon.FindProcess(f.GetDataDirectory(server))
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
		if err := f.startServer(server); err != nil {
			return fmt.Errorf("start server %d: %w", server, err)
		}
	}
	return nil
}

func (f *Fleet) startServer(server int) error {
	logFile, err := os.OpenFile(f.GetLogPath(server), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	if err := fileowner.Find(f.GetServerDirectory(server)).Assign(f.GetLogPath(server)); err != nil {
		return err
	}
	command := exec.Command(f.options.Binary, "server", "run", "--dir", f.GetServerDirectory(server), "--fleet", f.GetFleetPath())
	// 25 runtimes that each assume the whole machine waste it on spinning threads. A later entry overrides this one.
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(2, runtime.GOMAXPROCS(0)/8))}, os.Environ()...)
	command.Env = append(command.Env, f.options.Environment...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, buildProcessAttributes(f.options.Detach)
	if err := command.Start(); err != nil {
		return err
	}
	started := &child{command.Process, make(chan struct{})}
	f.children[server] = started
	go func() {
		_ = command.Wait() // checkExit reports the cause from the log.
		close(started.exited)
	}()
	return nil
}

// checkExit returns an error with the last log line of server if f started it and it has exited by itself.
func (f *Fleet) checkExit(server int) error {
	if started := f.children[server]; started == nil || started.isRunning() {
		return nil
	}
	log, _ := os.ReadFile(f.GetLogPath(server))
	log = bytes.TrimSpace(log)
	return fmt.Errorf("server %d exited; %s ends with: %s", server, f.GetLogPath(server), log[bytes.LastIndexByte(log, '\n')+1:])
}

func (f *Fleet) signalServer(server int, signal os.Signal) error {
	processID, err := f.findProcess(server)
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

// endServer sends signals to server and waits up to stopTimeout for its exit.
func (f *Fleet) endServer(server int, signals ...os.Signal) error {
	for _, signal := range signals {
		if err := f.signalServer(server, signal); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(stopTimeout); f.IsRunning(server); time.Sleep(pollInterval / 5) {
		if time.Now().After(deadline) {
			return fmt.Errorf("still running %v after signal %q", stopTimeout, signals[0])
		}
	}
	f.children[server] = nil
	return nil
}

// Stop ends servers gracefully, or kills those that take more than 10 s, and waits for their exit.
func (f *Fleet) Stop(servers ...int) error {
	return forEachServer(servers, func(server int) error {
		if f.endServer(server, stopSignal, resumeSignal) == nil {
			return nil
		}
		return f.endServer(server, os.Kill)
	})
}

// Kill ends servers with SIGKILL and waits for their exit.
func (f *Fleet) Kill(servers ...int) error {
	return forEachServer(servers, func(server int) error { return f.endServer(server, os.Kill) })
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
	return forEachServer(servers, func(server int) error { return f.signalServer(server, pauseSignal) })
}

// Resume continues paused servers.
func (f *Fleet) Resume(servers ...int) error {
	return forEachServer(servers, func(server int) error { return f.signalServer(server, resumeSignal) })
}
