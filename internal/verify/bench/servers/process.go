package servers

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/verify/bench/control"
)

// process is one child of a supervisor.
type process struct {
	command    *exec.Cmd
	encoder    *gob.Encoder
	conditions conditions
	isPaused   bool
	isKilled   atomic.Bool
	exited     chan struct{}

	startedAt       time.Time
	isAfterDataLoss bool

	mutex     sync.Mutex
	status    childStatus
	servingAt time.Time
	installs  []syncedInstalls
}

// startProcess starts a child that logs to logFile. It calls fail if the child exits by itself.
func startProcess(config childConfig, threadCount, niceness int, logFile *os.File, fail func(error)) (*process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &process{command: exec.Command(executable, ChildCommand), conditions: config.Conditions, exited: make(chan struct{})}
	p.command.Stderr = logFile
	// The kernel also ends a paused child when its supervisor dies.
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if threadCount > 0 {
		p.command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threadCount))
	}
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	p.encoder, p.startedAt = gob.NewEncoder(input), time.Now()
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(p.exited)
		p.readStatus(gob.NewDecoder(output))
		if _ = p.command.Wait(); !p.isKilled.Load() {
			fail(fmt.Errorf("the server process ended by itself with %v; see %s", p.command.ProcessState, logFile.Name()))
		}
	}()
	return p, errors.Join(p.lowerPriority(niceness), p.encoder.Encode(config))
}

// lowerPriority adds niceness to the nice value of every thread of the process, which leads its own group.
func (p *process) lowerPriority(niceness int) error {
	priority, err := unix.Getpriority(unix.PRIO_PGRP, p.command.Process.Pid) // The system call returns 20 minus the nice value.
	return errors.Join(err, unix.Setpriority(unix.PRIO_PGRP, p.command.Process.Pid, 20-priority+niceness))
}

func (p *process) readStatus(decoder *gob.Decoder) {
	for {
		var status childStatus
		if decoder.Decode(&status) != nil {
			return
		}
		p.mutex.Lock()
		p.installs, status.Installs = append(p.installs, status.Installs...), nil
		p.status = status
		if status.IsServing && p.servingAt.IsZero() {
			p.servingAt = time.Now()
		}
		p.mutex.Unlock()
	}
}

// getStatus returns the last status, and when the process began to serve, if it has.
func (p *process) getStatus() (childStatus, time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status, p.servingAt
}

// takeInstalls returns the installs since its last call, with times from start. One during the catch-up has
// the time at which the process served, since no coin passes before that.
func (p *process) takeInstalls(start time.Time) (installs []control.Installs) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, synced := range p.installs {
		if !p.servingAt.IsZero() {
			at := max(p.startedAt.Sub(start)+synced.At.Sub(p.startedAt), p.servingAt.Sub(start))
			installs = append(installs, control.Installs{At: at, Versions: synced.listVersions()})
		}
	}
	p.installs = nil
	return installs
}

func (p *process) setConditions(next conditions) error {
	if next == p.conditions {
		return nil
	}
	p.conditions = next
	return p.encoder.Encode(next)
}

// setPaused returns once every thread of the process has stopped, or may run again.
func (p *process) setPaused(isPaused bool) error {
	if isPaused == p.isPaused {
		return nil
	}
	if p.isPaused = isPaused; !isPaused {
		return p.command.Process.Signal(syscall.SIGCONT)
	}
	if err := p.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return unix.Waitid(unix.P_PID, p.command.Process.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}

func (p *process) kill() {
	p.isKilled.Store(true)
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}
