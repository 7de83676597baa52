//go:build unix

package walletcmd_test

import (
	"context"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/localfleet"
)

// requireExit runs lodestone in this process, with output as both of its output streams.
func requireExit(ctx context.Context, t *testing.T, expected cli.ExitCode, output io.Writer, arguments ...string) {
	t.Helper()
	root, exitCode := buildRoot(), make(chan cli.ExitCode, 1)
	root.SetOut(output)
	root.SetErr(output)
	go func() { exitCode <- cli.Execute(ctx, root, arguments) }()
	select {
	case code := <-exitCode:
		if code != expected {
			t.Fatalf("%v exits with %d, expected %d", arguments, code, expected)
		}
	case <-time.After(30 * time.Second):
		t.Fatalf("%v has not exited", arguments)
	}
}

// stalledWriter calls interrupt, and then blocks until released is closed.
type stalledWriter struct {
	interrupt func()
	released  <-chan struct{}
}

func (w stalledWriter) Write([]byte) (int, error) {
	w.interrupt()
	<-w.released
	return 0, io.ErrClosedPipe
}

func TestSignalEndsABlockedOutputWithoutDeliveringThePayment(t *testing.T) {
	binary, err := exec.LookPath("lodestone")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	servers, err := localfleet.Create(filepath.Join(directory, "fleet"), localfleet.Options{Binary: binary})
	if err != nil {
		t.Fatal(err)
	}
	defer servers.Close()
	startServers(t, servers)
	t.Setenv("LODESTONE_WALLET", filepath.Join(directory, "payer"))
	requireExit(t.Context(), t, cli.ExitOK, io.Discard, "wallet", "init", "--fleet", filepath.Join(directory, "fleet", "fleet.toml"))
	requireExit(t.Context(), t, cli.ExitOK, io.Discard, "mint", "2", "--key", servers.GetMintKeyPath(), "--yes")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requireExit(ctx, t, cli.ExitInterrupted, stalledWriter{cancel, t.Context().Done()}, "wallet", "send", "1", "--yes")
	var output strings.Builder
	if requireExit(t.Context(), t, cli.ExitOK, &output, "wallet", "send", "1", "--yes"); !strings.Contains(output.String(), "made earlier") {
		t.Error("the rerun made a new payment, expected the undelivered one")
	}
}

func startServers(t *testing.T, servers *localfleet.Fleet) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index := range 25 {
		if err := servers.Start(index); err != nil {
			t.Fatal(err)
		}
	}
	if err := servers.WaitUntilServing(ctx); err != nil {
		t.Fatal(err)
	}
}

func TestSignalEndsTheWaitForANamedPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("LODESTONE_WALLET", t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, arguments := range [][]string{{"wallet", "receive", path}, {"wallet", "balance", "--passphrase-file", path}} {
		requireExit(ctx, t, cli.ExitInterrupted, io.Discard, arguments...)
	}
}
