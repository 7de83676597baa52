package hosts

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
)

// profilePathVariable holds the start of the path of a host process's CPU profiles.
const profilePathVariable = "LODESTONE_BENCH_PROFILE"

// ServeProfileSignals makes each SIGUSR1 begin or end a CPU profile, if the host role has asked for that.
func ServeProfileSignals() {
	prefix := os.Getenv(profilePathVariable)
	if prefix == "" {
		return
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for number := 1; ; number++ {
			<-signals
			stop, err := control.StartProfile(fmt.Sprintf("%s-%d.pprof", prefix, number))
			if err != nil {
				slog.Error("no CPU profile", "error", err)
				return
			}
			<-signals
			stop()
		}
	}()
}

func (s *supervisor) buildProfileVariable() string {
	return profilePathVariable + "=" + filepath.Join(s.OutputDirectory, fmt.Sprint("host-", s.Index))
}

// requestProfile makes p write a CPU profile of the plan's window after start.
func (s *supervisor) requestProfile(ctx context.Context, p *process, start time.Time) {
	begin, end := s.plan.GetProfileWindow()
	for _, offset := range []time.Duration{begin, end} {
		if control.SleepUntil(ctx, start.Add(offset)) == nil {
			_ = p.command.Process.Signal(syscall.SIGUSR1) // It fails only if the process has exited.
		}
	}
}
