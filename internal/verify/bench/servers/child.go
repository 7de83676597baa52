package servers

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/vfs"
)

// ChildCommand is the subcommand of the running executable that must call RunChild.
const ChildCommand = "supervised-server"

const (
	startupStatusInterval = 10 * time.Millisecond
	servingStatusInterval = 200 * time.Millisecond
	portTimeout           = time.Minute
)

// childConfig is the first message from a supervisor to its child. The others are conditions.
type childConfig struct {
	Plan                                        control.Plan
	Index                                       int
	DataDirectory, RuntimeDirectory, ListenHost string
	Conditions                                  conditions
	// IsRelay makes the child the separate relay at Index.
	IsRelay bool
}

// conditions is the effect of the active faults on a running server.
type conditions struct {
	IsPartitioned    bool
	UnreachablePeers quorum.Set
	SyncDelay        time.Duration
	ClockSkew        time.Duration
	// ReadRate is in MiB a second, or 0 for no limit.
	ReadRate float64
	// ProfilePath is the file for a CPU profile, or empty.
	ProfilePath string
}

// childStatus is the only message from a child to its supervisor.
type childStatus struct {
	IsServing bool
	Usage     control.Usage
	Counters  server.Counters
	// LoadedAt is zero until the whole coin table is in memory.
	LoadedAt    time.Time
	HostTraffic hostTraffic
	// Installs holds those since the previous childStatus.
	Installs []syncedInstalls
	// Relay lacks the FaultCount.
	Relay control.RelayResult
}

// RunChild runs the server that a supervisor describes on input, and writes its
// status to output. It returns when input ends.
func RunChild(ctx context.Context, input io.Reader, output io.Writer, logger *slog.Logger) error {
	decoder := gob.NewDecoder(input)
	var config childConfig
	if err := decoder.Decode(&config); err != nil {
		return err
	}
	description, err := config.Plan.GetFleet()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var current atomic.Pointer[conditions]
	current.Store(&config.Conditions)
	go func() {
		defer cancel()
		followConditions(decoder, &current, logger)
	}()
	if config.IsRelay {
		return runRelayChild(ctx, &config, description, current.Load, output, logger)
	}
	w, self := &config.Plan.Workload, coin.ServerIndex(config.Index)
	link := newHostLink(ctx, w, self)
	var installs installLog
	var loadedAt atomic.Pointer[time.Time]
	loadedAt.Store(new(time.Time))
	return runWhenPortsAreFree(ctx, daemon.Options{
		Fleet: description, Identity: config.Plan.Workload.DeriveIdentity(config.Index),
		DataDirectory: config.DataDirectory, RuntimeDirectory: config.RuntimeDirectory, ListenHost: config.ListenHost, Logger: logger,
		FS: faultyFS{
			FS: vfs.OS, getSyncDelay: func() time.Duration { return current.Load().SyncDelay },
			pacer: &readPacer{getRate: func() float64 { return current.Load().ReadRate }},
		},
		WallClock: func() time.Time { return time.Now().Add(current.Load().ClockSkew) },
		OnInstall: installs.addInstall, OnSync: installs.markSynced,
		OnTableLoaded: func() { loadedAt.Store(new(time.Now())) },
		WrapDriver: func(driver server.Driver) server.Driver {
			return newFaultyDriver(ctx, link.wrapDriver(driver), current.Load, w, self)
		},
		WrapHandler: func(handler daemon.Handler) daemon.Handler {
			go writeStatus(ctx, output, func() childStatus {
				status := handler.(*server.Node).GetStatus()
				isServing := status.Phase == server.PhaseServing
				return childStatus{
					IsServing: isServing, Usage: control.GetUsage(), Counters: status.Counters,
					LoadedAt: *loadedAt.Load(), HostTraffic: link.getTraffic(), Installs: installs.takeSynced(),
				}
			})
			return link.wrapHandler(faultyHandler{handler, current.Load})
		},
	})
}

// runWhenPortsAreFree is daemon.Run. The server of a killed role can hold its ports for
// seconds on a busy machine, after the coordinator has admitted the role's replacement.
func runWhenPortsAreFree(ctx context.Context, options daemon.Options) error {
	for deadline := time.Now().Add(portTimeout); ; {
		err := daemon.Run(ctx, options)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) || control.SleepUntil(ctx, time.Now().Add(servingStatusInterval)) != nil {
			return err
		}
	}
}

func followConditions(decoder *gob.Decoder, current *atomic.Pointer[conditions], logger *slog.Logger) {
	var stopProfile func()
	for {
		if path := current.Load().ProfilePath; path != "" && stopProfile == nil {
			var err error
			if stopProfile, err = control.StartProfile(path); err != nil {
				logger.Error("cannot write the CPU profile", "error", err)
			}
		} else if path == "" && stopProfile != nil {
			stopProfile()
			stopProfile = nil
		}
		next := new(conditions)
		if decoder.Decode(next) != nil {
			return
		}
		current.Store(next)
	}
}

func writeStatus(ctx context.Context, output io.Writer, getStatus func() childStatus) {
	encoder := gob.NewEncoder(output)
	for ctx.Err() == nil {
		status := getStatus()
		if encoder.Encode(status) != nil {
			return
		}
		if status.IsServing {
			time.Sleep(servingStatusInterval)
		} else {
			time.Sleep(startupStatusInterval)
		}
	}
}
