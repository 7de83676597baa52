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
}

// conditions is the effect of the active faults on a running server.
type conditions struct {
	IsPartitioned    bool
	UnreachablePeers quorum.Set
	SyncDelay        time.Duration
	ClockSkew        time.Duration
	// ProfilePath is the file for a CPU profile, or empty.
	ProfilePath string
}

// childStatus is the only message from a child to its supervisor.
type childStatus struct {
	IsServing bool
	Usage     control.Usage
	Counters  server.Counters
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
	return runWhenPortsAreFree(ctx, daemon.Options{
		Fleet: description, Identity: config.Plan.Workload.DeriveIdentity(config.Index),
		DataDirectory: config.DataDirectory, RuntimeDirectory: config.RuntimeDirectory, ListenHost: config.ListenHost, Logger: logger,
		FS:        faultyFS{vfs.OS, func() time.Duration { return current.Load().SyncDelay }},
		WallClock: func() time.Time { return time.Now().Add(current.Load().ClockSkew) },
		WrapHost: func(host server.Host) server.Host {
			return newFaultyHost(ctx, host, current.Load, config.Plan.Workload.Network.RoundTrip.Duration()/2)
		},
		WrapHandler: func(handler daemon.Handler) daemon.Handler {
			go writeStatus(ctx, handler.(*server.Node), output)
			return faultyHandler{handler, current.Load}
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

func writeStatus(ctx context.Context, node *server.Node, output io.Writer) {
	encoder := gob.NewEncoder(output)
	for ctx.Err() == nil {
		status := node.GetStatus()
		isServing := status.Phase == server.PhaseServing
		if encoder.Encode(childStatus{isServing, control.GetUsage(), status.Counters}) != nil {
			return
		}
		if isServing {
			time.Sleep(servingStatusInterval)
		} else {
			time.Sleep(startupStatusInterval)
		}
	}
}
