package hosts

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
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
			if err := writeProfiles(fmt.Sprintf("%s-%d", prefix, number), signals); err != nil {
				slog.Error("the profiles were not written", "error", err)
			}
		}
	}()
}

// writeProfiles writes a CPU profile until end has a signal, and then the heap profile of the whole process.
func writeProfiles(prefix string, end <-chan os.Signal) error {
	stop, err := control.StartProfile(prefix + ".pprof")
	<-end
	if err != nil {
		return err
	}
	stop()
	var heap bytes.Buffer
	if err := pprof.WriteHeapProfile(&heap); err != nil {
		return err
	}
	return os.WriteFile(prefix+"-heap.pprof", heap.Bytes(), 0o600)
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
