package treefile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"example.com/lodestone/internal/vfs"
)

const (
	// CommitLogSuffix ends the name of the commit log of a database.
	CommitLogSuffix = ".commits"
	logRecordSize   = 8 + len(Tag{}) + 4
)

// Tag names a change whose loss its owner must know of.
type Tag [12]byte

// TagCounts maps tags to the count of the last commit that has each, which is never 0.
type TagCounts map[Tag]uint64

// ComputeTag returns the tag of name.
func ComputeTag(name []byte) Tag {
	digest := sha256.Sum256(name)
	return Tag(digest[:])
}

// AddTag records tag in the commit log, if there is one, with the commit of t.
func (t *Transaction) AddTag(tag Tag) { t.tags = append(t.tags, tag) }

type commitLog struct {
	file   vfs.File
	path   string
	fileID uint64
	// recordCount includes the header.
	recordCount int64
	hasFailed   bool
	// isComplete means that the log has the tags of every commit. Until then, it has those of the commits before completeUntil.
	isComplete    bool
	completeUntil time.Time
	// isUnread means that a read failed at the start. Nothing is written then, so that a later start can still find a rollback.
	isUnread bool
}

// OpenCommitLog starts the commit log of f, and must precede every Update. If the log or the witness has later commits
// than f, it first commits what onRollback changes for their tags. After a crash before that commit, the next call does
// so again. A log that is missing, invalid or of another database is replaced. One that cannot be read or written is
// only reported, unless f is known to be an older copy: the error is then returned, because lost tags may be missing.
func (f *File) OpenCommitLog(fileSystem vfs.FS, onRollback func(rows *Transaction, lostTags TagCounts) error) error {
	_, head := f.getState()
	loggedCount, lostTags, err := f.readCommitLog(fileSystem, head.commitCount)
	lastCount := max(loggedCount, f.getWitnessedCount())
	if lastCount > loggedCount {
		f.witness.isAheadOfLog = true
	}
	if lastCount <= head.commitCount {
		return nil
	}
	if err != nil {
		return err
	}
	return f.Update(func(rows *Transaction) error {
		// No count is used twice, so a later change to the replaced file is a rollback too.
		rows.meta.CommitCount = lastCount
		return onRollback(rows, lostTags)
	})
}

// readCommitLog opens f.log, and returns the result of its readAfter, or why an existing log cannot be opened.
func (f *File) readCommitLog(fileSystem vfs.FS, commitCount uint64) (lastCount uint64, tags TagCounts, err error) {
	log := &commitLog{path: f.path + CommitLogSuffix, fileID: f.current.FileID}
	if log.file, err = fileSystem.OpenVolatile(log.path); err != nil {
		log.reportFailure(err)
		if _, statErr := fileSystem.CountHardLinks(log.path); !errors.Is(statErr, fs.ErrNotExist) {
			f.logOpenErr = err
		} else {
			_, f.logOpenErr = fileSystem.ResolveLink(log.path) // The log of a dangling link may be on a volume that is not mounted.
		}
		return 0, nil, f.logOpenErr
	}
	f.log = log
	if lastCount, tags, err = log.readAfter(commitCount); err != nil {
		log.isUnread = true
		log.reportFailure(err)
		return lastCount, nil, err
	}
	if lastCount == 0 && log.recordCount > 0 {
		log.recordCount = 0
		log.reportFailure(log.file.Truncate(0))
	}
	if lastCount <= commitCount {
		log.readCompleteness(commitCount)
	}
	return lastCount, tags, nil
}

// MarkConverted ends the fill of a [Create] whose source is empty or has an earlier format. That source is older than every commit
// in the log of an earlier conversion, so f gets the file ID of all conversions, 0, and the lowest commit count.
func (f *File) MarkConverted() error {
	return f.Update(func(rows *Transaction) error {
		rows.meta.FileID, rows.meta.CommitCount = 0, 0
		return nil
	})
}

// ListTags returns the tags in the commit log, each of which is of a durable commit. It does not delay a writer.
// It fails if the log exists, or is a dangling link, and could not be opened.
func (f *File) ListTags() (tags TagCounts, err error) {
	err = f.View(func(*Transaction) (err error) {
		if f.log != nil {
			_, tags, err = (&commitLog{file: f.log.file, path: f.log.path, fileID: f.log.fileID}).readAfter(0)
		}
		return errors.Join(err, f.logOpenErr)
	})
	return tags, err
}

// ReadOrphanedTags returns the tags in the commit log, if there is one, of a lost database at path.
// The checksums need that database's file ID and are not verified, so a damaged record gives an arbitrary tag or count.
func ReadOrphanedTags(fileSystem vfs.FS, path string) (TagCounts, error) {
	log, err := vfs.ReadFile(fileSystem, path+CommitLogSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = fileSystem.ResolveLink(path + CommitLogSuffix) // It fails for a dangling link.
	}
	tags := TagCounts{}
	for offset := logRecordSize; offset+logRecordSize <= len(log); offset += logRecordSize {
		if count, tag := byteOrder.Uint64(log[offset:]), Tag(log[offset+8:]); count > tags[tag] {
			tags[tag] = count
		}
	}
	return tags, err
}

// readAfter returns the highest commit count in l, and the tags of the commits after commitCount.
// With an error, the count is that of the header and of the records after the unreadable one.
func (l *commitLog) readAfter(commitCount uint64) (lastCount uint64, tags TagCounts, err error) {
	size, err := l.file.Size()
	if l.recordCount = size / int64(logRecordSize); err != nil {
		return 0, nil, err
	}
	tags = TagCounts{}
	record := make([]byte, logRecordSize)
	for index := l.recordCount - 1; index >= 0; index-- {
		if readErr := readFull(l.file, l.path, record, index*int64(logRecordSize)); readErr != nil {
			err, index = readErr, min(index, 1)
			continue
		}
		count, tag := byteOrder.Uint64(record), Tag(record[8:])
		if !bytes.Equal(record, l.appendRecord(nil, count, tag)) {
			continue
		}
		if lastCount = max(lastCount, count); count <= commitCount {
			index = min(index, 1) // Only the header can have a higher count.
		} else if index > 0 {
			tags[tag] = max(tags[tag], count)
		}
	}
	return lastCount, tags, err
}

func (l *commitLog) appendRecord(buffer []byte, commitCount uint64, tag Tag) []byte {
	fields := append(byteOrder.AppendUint64(byteOrder.AppendUint64(nil, l.fileID), commitCount), tag[:]...)
	return byteOrder.AppendUint32(append(buffer, fields[8:]...), computeChecksum(fields))
}

// recordCommit appends tags and updates the header. The commit is durable, so a failure does not fail it.
func (l *commitLog) recordCommit(commitCount uint64, tags []Tag) {
	if l.isUnread {
		return
	}
	var records []byte
	for _, tag := range tags {
		records = l.appendRecord(records, commitCount, tag)
	}
	if l.recordCount = max(l.recordCount, 1); len(tags) > 0 {
		_, err := l.file.WriteAt(records, l.recordCount*int64(logRecordSize))
		l.recordCount += int64(len(tags))
		l.reportFailure(err)
	}
	_, err := l.file.WriteAt(l.appendRecord(nil, commitCount, l.buildHeaderTag(time.Now())), 0)
	l.reportFailure(err)
}

// reportFailure logs the first err that is not nil.
func (l *commitLog) reportFailure(err error) {
	if err != nil && !l.hasFailed {
		l.hasFailed = true
		slog.Warn("the commit log cannot be read or written, so an older copy of the database may go unnoticed", "path", l.path, "error", err)
	}
}
