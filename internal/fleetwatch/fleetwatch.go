// Package fleetwatch lets a running process follow a replaced fleet file.
package fleetwatch

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/lodestone/fleet"
)

// pollInterval is how often the file is read. Unlike a change notification, a
// read also follows a replaced symbolic link, and works on a network file system.
const pollInterval = 2 * time.Second

// Run reads the fleet file at path until ctx ends, and calls apply whenever it
// holds current's fleet with other addresses. A file that is missing, invalid or
// of another fleet changes nothing, and is logged once for each cause.
func Run(ctx context.Context, path string, current *fleet.Fleet, logger *slog.Logger, apply func(*fleet.Fleet)) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for loggedCause := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		loaded, err := fleet.Load(path)
		if err == nil && loaded.ID != current.ID {
			err = fmt.Errorf("%s describes fleet %x, expected fleet %x", path, loaded.ID, current.ID)
		}
		if err != nil {
			if err.Error() != loggedCause {
				logger.Warn("fleet file ignored; the previous addresses stay in use", "error", err)
			}
			loggedCause = err.Error()
			continue
		}
		loggedCause = ""
		if !slices.EqualFunc(loaded.Servers, current.Servers, func(a, b fleet.Server) bool { return a.Addresses == b.Addresses }) {
			current = loaded
			apply(current)
			logger.Info("fleet file reloaded", "path", path)
		}
	}
}
