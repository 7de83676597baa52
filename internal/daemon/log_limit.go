package daemon

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// logBurst lets each of the 24 peers cause the same message twice.
	logBurst = 48
	// logRate is how many lines a second one message may produce after logBurst.
	logRate = 1.0 / 60
)

// limitedLogHandler bounds the lines of each message, except at debug level. The
// first line after dropped ones has their number in the attribute "suppressed".
type limitedLogHandler struct {
	slog.Handler
	// budgets maps a message to its *logBudget.
	budgets *sync.Map
}

type logBudget struct {
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

func limitLogger(logger *slog.Logger) *slog.Logger {
	return slog.New(limitedLogHandler{logger.Handler(), new(sync.Map)})
}

func (h limitedLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level > slog.LevelDebug {
		value, _ := h.budgets.LoadOrStore(record.Message, &logBudget{limiter: rate.NewLimiter(logRate, logBurst)})
		budget, _ := value.(*logBudget)
		if !budget.limiter.Allow() {
			budget.suppressedCount.Add(1)
			return nil
		}
		if count := budget.suppressedCount.Swap(0); count > 0 {
			record = record.Clone()
			record.AddAttrs(slog.Int64("suppressed", count))
		}
	}
	return h.Handler.Handle(ctx, record)
}

func (h limitedLogHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return limitedLogHandler{h.Handler.WithAttrs(attributes), h.budgets}
}

func (h limitedLogHandler) WithGroup(name string) slog.Handler {
	return limitedLogHandler{h.Handler.WithGroup(name), h.budgets}
}
