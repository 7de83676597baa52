package cli

import (
	"io"
	"log/slog"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	// maxQueuedWrites bounds the lines that wait for a stalled reader.
	maxQueuedWrites = 4096
	// drainTimeout is how long an exiting process waits for the reader of its output.
	drainTimeout = time.Second
)

// StartServiceLog returns the logger of a long-running command: JSON lines on standard error with --json, and
// key=value lines otherwise. From now on no write to the command's output blocks or fails, whatever its reader does.
func StartServiceLog(command *cobra.Command, isVerbose bool) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) // SIGHUP asks for a reload, which each service does by itself.
	results, log := newQueuedWriter(), newQueuedWriter()
	options := &slog.HandlerOptions{Level: slog.LevelInfo}
	if isVerbose {
		options.Level = slog.LevelDebug
	}
	logger := slog.New(slog.NewTextHandler(log, options))
	if IsJSON(command) {
		logger = slog.New(slog.NewJSONHandler(log, options))
	}
	reportLoss := func(lineCount int64) {
		logger.Warn("output was lost because its reader was stalled or absent", "lines", lineCount)
	}
	go results.copyTo(command.OutOrStdout(), reportLoss)
	go log.copyTo(command.ErrOrStderr(), reportLoss)
	command.Root().SetOut(results)
	command.Root().SetErr(log)
	return logger
}

// drainServiceOutput waits for the output that StartServiceLog has queued, if it was called.
func drainServiceOutput(root *cobra.Command) {
	for _, output := range []io.Writer{root.OutOrStdout(), root.ErrOrStderr()} {
		if queued, isQueued := output.(*queuedWriter); isQueued {
			queued.drain()
		}
	}
}

// maxBatchSize keeps a batch of ordinary lines within the 4 KiB that a pipe writes atomically.
const maxBatchSize = 3 << 10

// queuedWriter drops the writes that do not fit its queue.
type queuedWriter struct {
	// writes ends with nil.
	writes    chan []byte
	drained   chan struct{}
	lostCount atomic.Int64
}

func newQueuedWriter() *queuedWriter {
	return &queuedWriter{writes: make(chan []byte, maxQueuedWrites), drained: make(chan struct{})}
}

func (w *queuedWriter) Write(data []byte) (int, error) {
	if len(data) > 0 {
		select {
		case w.writes <- slices.Clone(data):
		default:
			w.lostCount.Add(1)
		}
	}
	return len(data), nil
}

// copyTo writes the queue to output until drain. It calls reportLoss once output has caught up after lost writes.
func (w *queuedWriter) copyTo(output io.Writer, reportLoss func(writeCount int64)) {
	defer close(w.drained)
	var batch []byte
	for isDrained := false; !isDrained; {
		var writeCount int64
		batch, writeCount, isDrained = w.takeBatch(batch[:0])
		if writeCount == 0 {
			return
		}
		if _, err := output.Write(batch); err != nil {
			w.lostCount.Add(writeCount)
		} else if len(w.writes) == 0 && w.lostCount.Load() > 0 {
			reportLoss(w.lostCount.Swap(0))
		}
	}
}

// takeBatch waits for a write, and appends it to batch with others that are queued, so that they share a system call.
// isDrained means that the queue has ended.
func (w *queuedWriter) takeBatch(batch []byte) (_ []byte, writeCount int64, isDrained bool) {
	for writeCount == 0 || len(w.writes) > 0 && len(batch) < maxBatchSize {
		data := <-w.writes
		if data == nil {
			return batch, writeCount, true
		}
		batch, writeCount = append(batch, data...), writeCount+1
	}
	return batch, writeCount, false
}

// drain waits up to drainTimeout until the queue is written.
func (w *queuedWriter) drain() {
	timeout := time.After(drainTimeout)
	select {
	case w.writes <- nil:
	case <-timeout:
		return
	}
	select {
	case <-w.drained:
	case <-timeout:
	}
}
