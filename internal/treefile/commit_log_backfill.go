package treefile

import (
	"bytes"
	"slices"
	"time"
)

// completeHeaderPrefix starts the tag of the first record of a commit log that has the tags of every commit.
// Its version rises when commits get a new kind of tag, so that [File.BackfillTags] adds those to an earlier log.
const completeHeaderPrefix = "c3"

// incompleteHeaderTag is the tag of the first record of any other commit log.
var incompleteHeaderTag = Tag([]byte("lodestone c1"))

// NeedsFullBackfill reports whether the commit log is unusable, or no [File.BackfillTags] of its version has read all rows.
func (f *File) NeedsFullBackfill() bool {
	return f.log == nil || f.log.hasFailed || !f.log.isComplete && f.log.completeUntil.IsZero()
}

// BackfillTags adds the tags that the commit log lacks because it is new, or missed commits. It must follow OpenCommitLog
// and precede every Update with tags. Unless the log is complete or unusable, it calls listMissing, which returns the tags
// that the log must have for the rows written from since on, and that logged lacks. They get the last commit's count.
func (f *File) BackfillTags(listMissing func(rows *Transaction, since time.Time, logged TagCounts) ([]Tag, error)) error {
	if f.log == nil || f.log.hasFailed || f.log.isComplete {
		return nil
	}
	logged, err := f.ListTags()
	if err != nil {
		f.log.reportFailure(err)
		return nil
	}
	return f.View(func(rows *Transaction) error {
		tags, err := listMissing(rows, f.log.completeUntil, logged)
		if err == nil {
			f.log.isComplete = true
			f.log.recordCommit(rows.meta.CommitCount, tags)
		}
		return err
	})
}

// buildHeaderTag returns the tag of the first record of l, for a write at now.
func (l *commitLog) buildHeaderTag(now time.Time) Tag {
	if !l.isComplete || l.hasFailed {
		return incompleteHeaderTag
	}
	tag := byteOrder.AppendUint32([]byte(completeHeaderPrefix), uint32(l.recordCount))
	return Tag(byteOrder.AppendUint64(tag, uint64(now.UnixMilli()))) // The conversion keeps the low 6 bytes of the time.
}

// readCompleteness sets isComplete and completeUntil from the header of l, for a database with commitCount commits.
// The record count reveals a power loss that kept the header but not the end of the log.
func (l *commitLog) readCompleteness(commitCount uint64) {
	record := make([]byte, logRecordSize)
	if readFull(l.file, l.path, record, 0) != nil {
		return
	}
	count, tag := byteOrder.Uint64(record), Tag(record[8:])
	if l.fileID == 0 && count == 1 {
		return // Every result of MarkConverted has these values, so the header may be that of an earlier conversion.
	}
	fields, hasPrefix := bytes.CutPrefix(tag[:], []byte(completeHeaderPrefix))
	if hasPrefix && bytes.Equal(record, l.appendRecord(nil, count, tag)) && int64(byteOrder.Uint32(fields)) <= l.recordCount {
		l.isComplete = count == commitCount
		l.completeUntil = time.UnixMilli(int64(byteOrder.Uint64(slices.Concat(fields[4:], []byte{0, 0}))))
	}
}
