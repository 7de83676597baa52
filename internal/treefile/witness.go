package treefile

import (
	"bytes"
	"errors"
	"io"
	"log/slog"

	"example.com/lodestone/internal/vfs"
)

// WitnessSize is the number of bytes at the start of a witness that belong to its [File].
const WitnessSize = 16

// witness is a file on another volume than the database, with the count of a durable commit.
type witness struct {
	file      vfs.File
	hasFailed bool
	// openingCount is the count that the file had when it was opened, or 0.
	openingCount uint64
	isAheadOfLog bool
}

// UseWitness makes f store the count of each commit in file, which f then owns. It must precede [File.OpenCommitLog],
// which takes a higher count in file for a rollback. Content that is missing, invalid or of another database shows nothing.
// After an error, file is closed.
func (f *File) UseWitness(file vfs.File) error {
	content := make([]byte, WitnessSize)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return errors.Join(err, file.Close())
	}
	f.witness = &witness{file: file}
	if count := byteOrder.Uint64(content); bytes.Equal(content, encodeWitness(f.current.FileID, count)) {
		f.witness.openingCount = count
	}
	// Opening has synced the last commit, of which the witness may have missed the count.
	if _, head := f.getState(); head.commitCount > f.witness.openingCount {
		f.witness.recordCommit(f.current.FileID, head.commitCount)
	}
	return nil
}

func encodeWitness(fileID, commitCount uint64) []byte {
	const version = 1
	fields := byteOrder.AppendUint32(byteOrder.AppendUint64(nil, commitCount), version)
	return byteOrder.AppendUint32(fields, computeChecksum(append(byteOrder.AppendUint64(nil, fileID), fields...)))
}

// recordCommit stores commitCount. That commit must be durable, or a crash would look like a rollback.
// The write is not synced, and its failure fails no commit: a witness that lags only shows less.
func (w *witness) recordCommit(fileID, commitCount uint64) {
	if _, err := w.file.WriteAt(encodeWitness(fileID, commitCount), 0); err != nil && !w.hasFailed {
		w.hasFailed = true
		slog.Warn("the witness cannot be written, so a snapshot of the database may go unnoticed", "error", err)
	}
}

// IsWitnessAheadOfLog reports whether [File.OpenCommitLog] found commits in the witness that the commit log lacks.
// The lost tags of a rollback are then incomplete.
func (f *File) IsWitnessAheadOfLog() bool { return f.witness != nil && f.witness.isAheadOfLog }

// getWitnessedCount returns the commit count that the witness had when it was opened, or 0.
func (f *File) getWitnessedCount() uint64 {
	if f.witness == nil {
		return 0
	}
	return f.witness.openingCount
}
