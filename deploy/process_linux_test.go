package deploy_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/testenv"
)

// createUnreadPipe returns the write end of a pipe that is full, or that has lost its reader.
func createUnreadPipe(t *testing.T, hasReader bool) *os.File {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	requireNoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	if !hasReader {
		err = errors.Join(err, reader.Close())
	}
	requireNoError(t, err)
	return writer
}

func TestServicesDoNotDependOnTheReaderOfTheirOutput(t *testing.T) {
	testenv.RequireProgram(t, "curl")
	for _, hasReader := range []bool{false, true} {
		t.Run(fmt.Sprint("hasReader=", hasReader), func(t *testing.T) {
			m := createMachine(t)
			m.runScript(nil, 0, "lodestone wallet init --dir shop --fleet fleet.toml")
			for _, service := range []struct{ arguments, request string }{
				{"server run --dir server-00", "lodestone server snapshot --dir server-00 snapshot"},
				{"wallet serve --dir shop --listen " + m.Description.Servers[1].Address, "curl -sf --noproxy '*' -m 5 http://" + m.Description.Servers[1].Address + "/healthz"},
			} {
				command := m.buildCommand(t.Context(), nil, "exec lodestone "+service.arguments)
				command.Stdout = createUnreadPipe(t, hasReader)
				command.Stderr = command.Stdout
				requireNoError(t, command.Start())
				waitUntil(t, service.request+" succeeds", func() bool { return m.buildCommand(t.Context(), nil, service.request).Run() == nil })
				// Of two pending signals, Linux delivers SIGHUP first. Wait returns an error if that ends the service.
				requireNoError(t, errors.Join(command.Process.Signal(syscall.SIGHUP), command.Process.Signal(syscall.SIGTERM), command.Wait()))
			}
		})
	}
}

func TestProcessIDFromAContainerGetsNoSignal(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		m := createMachine(t)
		unrelated := exec.CommandContext(t.Context(), "sleep", "120")
		requireNoError(t, unrelated.Start())
		// The container's ns_last_pid gives the server the ID that the unrelated process has outside.
		container := m.buildCommand(t.Context(), nil, fmt.Sprintf(`exec unshare --pid --kill-child --mount-proc sh -ec '
			echo %d >/proc/sys/kernel/ns_last_pid; lodestone server run --dir server-00 & wait'`, unrelated.Process.Pid-1))
		requireNoError(t, container.Start())
		t.Cleanup(func() { _ = container.Wait() })
		waitUntil(t, "a snapshot succeeds", func() bool {
			return m.buildCommand(t.Context(), nil, "lodestone server snapshot --dir server-00 snapshot").Run() == nil
		})
		m.runScript(nil, 0, fmt.Sprintf("test -e server-00/data/process-%d.lock", unrelated.Process.Pid))
		requireSubstring(t, m.runScript(nil, 1, "lodestone fleet down --dir . --server 0"), "another container")
		m.runScript(nil, 8, "lodestone server restore --dir server-00 --yes snapshot")
		// A process file that names no namespace identifies no process here.
		m.runScript(nil, 0, "truncate -s 0 server-00/data/process-*.lock")
		requireSubstring(t, m.runScript(nil, 1, "lodestone fleet down --dir . --server 0"), "another container")
		_, _ = unrelated.Process.Kill(), unrelated.Wait()
		requireSubstring(t, unrelated.ProcessState.String(), "killed") // 'fleet down' would have sent SIGTERM.
	})
}

func TestSetUpFilesAreAtomicAndDurable(t *testing.T) {
	testenv.RequireProgram(t, "strace")
	m := createMachine(t)
	const assemble = "lodestone fleet assemble --mint-public mint/mint-public.toml --output output/fleet.toml server-*/server.toml"
	m.runScript(nil, 0, "mkdir output; lodestone fleet mint-key mint")
	m.runScript(nil, 0, "strace -f -o trace -e trace=write -e inject=write:signal=KILL "+assemble+" || true; grep 'killed by SIGKILL' trace")
	requireSubstring(t, m.runScript(nil, 0, "strace -f -qq -y -e trace=fsync -e signal=none "+assemble), "/output>")
}
