//go:build unix

package main

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const childVariable = "LODESTONE_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
	}
	m.Run()
}

func TestCrashEndsWithSIGABRTAndNoCoreDump(t *testing.T) {
	// The shell permits a core dump, as far as the hard limit does.
	child := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -c "$(ulimit -Hc)"; exec "$0" wallet restore - --dir wallet`, os.Args[0])
	child.Dir, child.Env = t.TempDir(), append(os.Environ(), childVariable+"=1", "GOTRACEBACK=")
	input, err := child.StdinPipe()
	if err == nil {
		err = child.Start()
	}
	if err == nil {
		_, err = input.Write(bytes.Repeat([]byte{' '}, 2<<20)) // This exceeds the pipe's buffer, so the command is running afterwards.
	}
	if err == nil {
		err = child.Process.Signal(syscall.SIGQUIT) // The runtime handles it like a panic.
	}
	if err != nil {
		t.Fatal(err)
	}
	err = child.Wait()
	if status, _ := child.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGABRT || status.CoreDump() {
		t.Errorf("the command ended with %v, expected SIGABRT without a core dump", err)
	}
}
