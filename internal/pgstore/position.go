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
	// positionFileSize is within one sector, so that an overwrite is atomic and needs no free space.
	positionFileSize = 256
	// positionInterval is how far the position file may lag behind a standby, and its synced content behind a holder.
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
	// ServerTime is the start of Term, or of the latest gap if that is later, by the database's clock in Unix
	// microseconds. It is 0 in a file of v0.5.0.
	ServerTime int64 `json:"server_time,omitempty"`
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

func (p position) encode() []byte {
	text, _ := json.Marshal(storedPosition{positionVersion, p}) // Its field types always encode.
	return fmt.Appendf(nil, "%-*s\n", positionFileSize-1, text)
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
	f.writeTime = time.Now()
	file, err := f.open(current)
	if err != nil {
		return err
	}
	return file.Close()
}

// open durably stores current, and returns the file for overwritePosition.
func (f *positionFile) open(current position) (vfs.File, error) {
	fileSystem, path := f.config.FS, f.config.PositionPath
	if text, err := vfs.ReadFile(fileSystem, path); err != nil || len(text) != positionFileSize {
		if err := vfs.WriteFile(fileSystem, path, current.encode()); err != nil {
			return nil, err
		}
	}
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(overwritePosition(file, current), file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f.stored = current
	return file, nil
}

// overwritePosition stores current so that it survives the death of the process.
func overwritePosition(file vfs.File, current position) error {
	_, err := file.WriteAt(current.encode(), 0)
	return err
}

// writeIfChanged is write unless the file has current.
func (f *positionFile) writeIfChanged(current position) error {
	if current == f.stored {
		return nil
	}
	return f.write(current)
}

// writeIfDue is write for a new term, or after positionInterval. It logs the first of consecutive failures.
func (f *positionFile) writeIfDue(current position) {
	if current.TermID == f.stored.TermID && time.Since(f.writeTime) < positionInterval {
		return
	}
	err := f.writeIfChanged(current)
	if err != nil && !f.hasFailed {
		slog.Warn("the position file is not written, so after a restart lost commits may go unnoticed", "error", err)
	}
	f.hasFailed = err != nil
}
