//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const firstGroupID, maxProgramCount = 20000, 100

// program is a command that faults stop and start. Its group ID identifies its connections to nftables.
type program struct {
	name            string
	userID, groupID uint32
	ports           []int
	// mountPoint is that of the program's own file system, or empty.
	mountPoint  string
	arguments   []string
	environment []string
	// faultMutex is held by the fault that currently controls the program.
	faultMutex sync.Mutex
	running    *process
}

type process struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	exited         chan struct{}
}

var programCount atomic.Uint32

func createProgram(name string, ports ...int) *program {
	return &program{name: name, groupID: firstGroupID + programCount.Add(1), ports: ports}
}

func (p *program) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = dataDirectory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: p.userID, Gid: p.groupID}}
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "GOMAXPROCS=2"}, p.environment...)
	return command
}

func (p *program) start() {
	path := filepath.Join(*outputDirectory, "logs", p.name+".log")
	log := requireValue(os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	requireValue(fmt.Fprintf(log, "--- start at %.2f\n", getTime()))
	started := &process{command: p.buildCommand(p.arguments...), exited: make(chan struct{})}
	started.command.Stderr = log
	requireNoError(started.command.Start())
	p.running = started
	go func() {
		err := started.command.Wait()
		if !started.isExitExpected.Load() {
			writeEntry("exit", object{"name": p.name, "error": fmt.Sprint(err)})
		}
		close(started.exited)
	}()
}

// sendSignal signals the process and its children, and returns the IDs of the children.
func (p *program) sendSignal(signal syscall.Signal) (childIDs []int) {
	parent := p.running.command.Process
	if p.userID != 0 { // Only PostgreSQL has children. It must fork none meanwhile.
		_ = parent.Signal(syscall.SIGSTOP)
		for _, other := range requireValue(procfs.AllProcs()) {
			if status, err := other.Stat(); err == nil && status.PPID == parent.Pid {
				childIDs = append(childIDs, other.PID)
				_ = syscall.Kill(other.PID, signal) // The child may have exited.
			}
		}
	}
	_ = parent.Signal(signal) // An unexpected exit is already in the record.
	return childIDs
}

// getProcessState returns the state letter of a process, or "" if it does not exist.
func getProcessState(processID int) string {
	found, err := procfs.NewProc(processID)
	if err != nil {
		return ""
	}
	status, _ := found.Stat()
	return status.State
}

// kill reports whether SIGKILL ended the process.
func (p *program) kill() bool {
	p.running.isExitExpected.Store(true)
	childIDs := p.sendSignal(syscall.SIGKILL)
	<-p.running.exited
	requireWithin(10*time.Second, "the children of "+p.name+" exit", func() bool {
		return !slices.ContainsFunc(childIDs, func(id int) bool { return getProcessState(id) != "" })
	})
	status, _ := p.running.command.ProcessState.Sys().(syscall.WaitStatus)
	return status.Signal() == syscall.SIGKILL
}

// terminate reports whether the process exited with code 0 after SIGTERM.
func (p *program) terminate() bool {
	p.running.isExitExpected.Store(true)
	p.sendSignal(syscall.SIGTERM)
	select {
	case <-p.running.exited:
	case <-time.After(20 * time.Second):
		writeEntry("exit", object{"name": p.name, "error": "no exit within 20 s after SIGTERM"})
		p.kill()
	}
	return p.running.command.ProcessState.Success()
}

// pause reports whether the process has stopped.
func (p *program) pause() bool {
	p.sendSignal(syscall.SIGSTOP)
	return waitUntil(2*time.Second, func() bool { return getProcessState(p.running.command.Process.Pid) == "T" })
}

func (p *program) resume() { p.sendSignal(syscall.SIGCONT) }

// runCommand returns the standard output of command. The error includes the standard error.
func runCommand(command *exec.Cmd) ([]byte, error) {
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", command.Args, err, errorOutput.Bytes())
	}
	return output, err
}

func runLodestone(arguments ...string) ([]byte, error) {
	return runCommand(exec.Command(*binaryPath, arguments...))
}

func requireLodestone(arguments ...string) { requireValue(runLodestone(arguments...)) }

func requireTool(name string, arguments ...string) {
	requireValue(runCommand(exec.Command(name, arguments...)))
}

func getExitCode(err error) int {
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return exitError.ExitCode()
	}
	requireNoError(err)
	return 0
}
