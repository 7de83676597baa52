//go:build amd64 || arm64

package main

import (
	"bytes"
	"os"
	"os/exec"
	ossignal "os/signal"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// buildProcess1 returns a command that runs main with arguments as process 1 of a new namespace.
func buildProcess1(t *testing.T, arguments ...string) *exec.Cmd {
	child := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	child.Dir, child.Env = t.TempDir(), append(os.Environ(), childVariable+"=1", "GOTRACEBACK=")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID}
	return child
}

// createFullPipe returns a file to which every write blocks.
func createFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	if err == nil {
		_, err = writer.Write(make([]byte, size))
	}
	if err != nil {
		t.Fatal(err)
	}
	return writer
}

func TestFatalSignalOfProcess1GivesItsUsualExitCode(t *testing.T) {
	for signal, expectedCode := range map[syscall.Signal]int{syscall.SIGQUIT: 134, syscall.SIGHUP: 129, syscall.SIGINT: 130, syscall.SIGTERM: 143} {
		child := buildProcess1(t, "wallet", "restore", "-", "--dir", "wallet")
		if signal != syscall.SIGQUIT {
			child.Stderr = createFullPipe(t) // The first SIGINT or SIGTERM only cancels the command, which then blocks in its error message.
		}
		input, err := child.StdinPipe()
		if err == nil {
			err = child.Start()
		}
		if err == nil {
			_, err = input.Write(bytes.Repeat([]byte{' '}, 2<<20)) // The command is running afterwards, and blocks in a read.
		}
		if err != nil {
			t.Fatal(err)
		}
		if signal == syscall.SIGHUP && ossignal.Ignored(signal) {
			signal, expectedCode = syscall.SIGTERM, 143 // The child inherits that, as under nohup.
		}
		go func() {
			for child.Process.Signal(signal) == nil && signal != syscall.SIGQUIT {
				time.Sleep(50 * time.Millisecond)
			}
		}()
		if err = child.Wait(); child.ProcessState.ExitCode() != expectedCode {
			t.Errorf("%v: the command ended with %v, expected exit code %d", signal, err, expectedCode)
		}
	}
}

func TestClosedOutputOfProcess1IsAFailedWrite(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil || reader.Close() != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	child := buildProcess1(t, "fleet", "mint-key", "key")
	child.Stdout = writer
	if err := child.Run(); child.ProcessState.ExitCode() != 1 {
		t.Errorf("the command ended with %v, expected exit code 1", err)
	}
}
