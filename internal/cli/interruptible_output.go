package cli

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

// interruptibleWriter abandons a write that has blocked for drainTimeout after the end of ctx. That write
// and all later ones fail with the context's error, so the command does not count their data as delivered.
type interruptibleWriter struct {
	ctx         context.Context
	output      io.Writer
	isAbandoned atomic.Bool
}

// useInterruptibleOutput keeps a stalled reader of the standard output or error of command from delaying its exit after a signal.
func useInterruptibleOutput(command *cobra.Command) {
	root := command.Root()
	root.SetOut(&interruptibleWriter{ctx: command.Context(), output: root.OutOrStdout()})
	root.SetErr(&interruptibleWriter{ctx: command.Context(), output: root.ErrOrStderr()})
}

// unwrapStream returns the stream below an interruptibleWriter, and any other stream unchanged.
func unwrapStream(stream any) any {
	if writer, isWrapped := stream.(*interruptibleWriter); isWrapped {
		return writer.output
	}
	return stream
}

func (w *interruptibleWriter) Write(data []byte) (int, error) {
	if w.isAbandoned.Load() {
		return 0, w.ctx.Err()
	}
	var size int
	var err error
	// An abandoned write outlives this call, so it needs its own copy.
	copied, done := slices.Clone(data), make(chan struct{})
	go func() {
		size, err = w.output.Write(copied)
		close(done)
	}()
	select {
	case <-done:
		return size, err
	case <-w.ctx.Done():
	}
	select {
	case <-done:
		return size, err
	case <-time.After(drainTimeout):
		w.isAbandoned.Store(true)
		return 0, w.ctx.Err()
	}
}
