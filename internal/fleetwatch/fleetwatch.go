// Package fleetwatch keeps the fleet of a running process current. A [Tracker] follows a replaced
// fleet file and adopts signed successions, which a wallet's [Fetcher] downloads from the servers.
package fleetwatch

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/vfs"
)

// pollInterval is how often the file is read. Unlike a change notification, a
// read also follows a replaced symbolic link, and works on a network file system.
const pollInterval = 2 * time.Second

// Tracker holds the fleet of one process. It never returns to a retired key. It is safe for concurrent use.
type Tracker struct {
	path    string
	logger  *slog.Logger
	apply   func(*fleet.Fleet)
	current atomic.Pointer[fleet.Fleet]

	// mutex orders the changes of current, and guards the fields below.
	mutex sync.Mutex
	// parsedText is the file's content at the previous read, or nil after a read error. Parsing costs far more than reading.
	parsedText  []byte
	loggedCause string
	// adoptedPath and directoryID are empty until Persist.
	adoptedPath, directoryID string
	hasStoreFailed           bool
}

// NewTracker returns a Tracker for initial, whose file is at path, or nowhere if path is empty.
// It calls apply with each later fleet, one call at a time, before GetFleet returns that fleet.
func NewTracker(path string, initial *fleet.Fleet, logger *slog.Logger, apply func(*fleet.Fleet)) *Tracker {
	t := &Tracker{path: path, logger: logger, apply: apply}
	t.current.Store(initial)
	return t
}

// GetFleet returns the current fleet, which the caller must not modify.
func (t *Tracker) GetFleet() *fleet.Fleet { return t.current.Load() }

// WatchFile follows the addresses and successions of the file until ctx ends. A file that is missing,
// invalid, outdated or of another fleet changes nothing, and is logged once for each cause.
func (t *Tracker) WatchFile(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		t.mutex.Lock()
		if t.reloadFile(); t.hasStoreFailed {
			t.storeAdopted(t.GetFleet())
		}
		t.mutex.Unlock()
	}
}

func (t *Tracker) reloadFile() {
	if t.path == "" {
		return
	}
	text, err := textinput.ReadFile(t.path, fleet.MaxFileSize)
	if err == nil && t.parsedText != nil && bytes.Equal(text, t.parsedText) {
		return
	}
	var loaded *fleet.Fleet
	if t.parsedText = text; err == nil {
		loaded, err = t.parseDescendant(text)
	}
	if err != nil {
		if err.Error() != t.loggedCause {
			t.logger.Warn("fleet file ignored; the previous keys and addresses stay in use", "path", t.path, "error", err)
		}
		t.loggedCause = err.Error()
		return
	}
	if t.loggedCause = ""; !bytes.Equal(loaded.Encode(), t.GetFleet().Encode()) {
		t.setFleet(loaded)
		t.logger.Info("fleet file reloaded", "path", t.path, "sequence", loaded.GetSequence())
	}
}

func (t *Tracker) parseDescendant(text []byte) (*fleet.Fleet, error) {
	loaded, err := fleet.Parse(text)
	if err != nil {
		return nil, err
	}
	if expected := t.GetFleet().ID; loaded.ID != expected {
		return nil, fmt.Errorf("%s describes fleet %x, expected fleet %x", t.path, loaded.ID, expected)
	}
	//safeguard:replace succession-older-fleet-file-ignored loaded.CheckDescent(t.GetFleet()) => nil
	return loaded, loaded.CheckDescent(t.GetFleet())
}

func (t *Tracker) setFleet(next *fleet.Fleet) {
	t.storeAdopted(next)
	t.apply(next)
	t.current.Store(next)
}

// AdoptSuccession verifies text, which may come from anyone. If it is the next succession, the
// successor is stored in the file and takes effect. One that the fleet includes is no error.
func (t *Tracker) AdoptSuccession(text []byte) error {
	succession, err := fleet.ParseSuccession(text)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if succession.GetSequence() > t.GetFleet().GetSequence() {
		t.reloadFile() // The write below must not undo an edit of the addresses.
	}
	successor, err := t.GetFleet().Adopt(succession)
	if err != nil || successor == t.GetFleet() {
		return err
	}
	t.writeFleetFile(successor)
	t.setFleet(successor)
	return nil
}

func (t *Tracker) writeFleetFile(next *fleet.Fleet) {
	if t.path == "" {
		return
	}
	if err := vfs.WriteFile(vfs.OS, t.path, next.Encode()); err != nil {
		t.logger.Warn("the fleet file lacks a succession and cannot be written; install the new one", "path", t.path, "error", err)
	}
}
