package pgstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"example.com/lodestone/internal/vfs"
)

const (
	positionVersion = 1
	// positionInterval is how far the position file may lag behind a running process.
	positionInterval = time.Second
)

// position is the highest commit that a process has made or seen. The zero value precedes every commit.
type position struct {
	Term        int64 `json:"term"`
	TermID      int64 `json:"term_id"`
	CommitCount int64 `json:"commit_count"`
	// IsFinal means that the process held Term and has stopped using it. No later commit in it was acknowledged.
	IsFinal bool `json:"is_final"`
	// VerifierID is the currentRunID of the holder of Term if its commits awaited a replica, and otherwise 0.
	VerifierID int64 `json:"verifier_id,omitempty"`
}

// currentRunID differs after each restart of the program.
var currentRunID = generateID()

func getVerifierID(isSynchronous bool) int64 {
	if isSynchronous {
		return currentRunID
	}
	return 0
}

type storedPosition struct {
	Version int `json:"version"`
	position
}

// positionFile is the file Config.PositionPath. It is for one goroutine at a time.
type positionFile struct {
	config    *Config
	stored    position
	writeTime time.Time
	hasFailed bool
}

func (c *Config) readPositionFile() (*positionFile, error) {
	text, err := vfs.ReadFile(c.FS, c.PositionPath)
	if errors.Is(err, fs.ErrNotExist) {
		return &positionFile{config: c}, nil
	} else if err != nil {
		return nil, err
	}
	var stored storedPosition
	if json.Unmarshal(text, &stored) != nil || stored.Version != positionVersion {
		return nil, fmt.Errorf("%s is not a position file of version %d; "+
			"after its removal this daemon cannot notice that the database has lost earlier commits",
			c.PositionPath, positionVersion)
	}
	return &positionFile{config: c, stored: stored.position}, nil
}

// write durably stores current.
func (f *positionFile) write(current position) error {
	if current == f.stored {
		return nil
	}
	text, _ := json.Marshal(storedPosition{positionVersion, current}) // Its field types always encode.
	f.writeTime = time.Now()
	if err := vfs.WriteFile(f.config.FS, f.config.PositionPath, append(text, '\n')); err != nil {
		return err
	}
	f.stored = current
	return nil
}

// writeIfDue is write for a new term, or after positionInterval. It logs the first of consecutive failures.
func (f *positionFile) writeIfDue(current position) {
	if current.TermID == f.stored.TermID && time.Since(f.writeTime) < positionInterval {
		return
	}
	err := f.write(current)
	if err != nil && !f.hasFailed {
		slog.Warn("the position file is not written, so after a restart lost commits may go unnoticed", "error", err)
	}
	f.hasFailed = err != nil
}
