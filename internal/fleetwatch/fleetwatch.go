// Package fleetwatch lets a running process follow a replaced fleet file.
package fleetwatch

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/textinput"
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
	// parsedText is the content at the previous poll, or nil after a read error. Parsing costs far more than reading.
	var parsedText []byte
	for loggedCause := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		text, err := textinput.ReadFile(path, fleet.MaxFileSize)
		if err == nil && parsedText != nil && bytes.Equal(text, parsedText) {
			continue
		}
		var loaded *fleet.Fleet
		if parsedText = text; err == nil {
			loaded, err = fleet.Parse(text)
		}
		if err == nil && loaded.ID != current.ID {
			err = fmt.Errorf("%s describes fleet %x, expected fleet %x", path, loaded.ID, current.ID)
		}
		if err != nil {
			if err.Error() != loggedCause {
				logger.Warn("fleet file ignored; the previous addresses stay in use", "path", path, "error", err)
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
