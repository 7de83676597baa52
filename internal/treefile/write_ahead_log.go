package treefile

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// logCopyCount is the number of adjacent copies of each page of the write-ahead log. They are a slot.
	logCopyCount = 2
	logSlotSize  = logCopyCount * PageSize
	// A log page has its checksum 4, the log ID 8, its record's position 8 and checksum 4, its index in that record 4
	// and the record's page count 4.
	logHeaderSize  = 32
	logPayloadSize = PageSize - logHeaderSize
	// recordHeaderSize is the size of the commit count and the sequence, which precede the changes of a record.
	recordHeaderSize = 16
	// lookAheadSlotCount is how far Open searches beyond the end marker of the log for a record that shows a lost one.
	lookAheadSlotCount = 256

	// A file has one slot for filePagesPerSlot pages, rounded down to a power of two. maxLogSlotCount bounds the
	// memtables and the replay at 64 MiB. Below minLogSlotCount a file has no log, which would only enlarge it.
	filePagesPerSlot = 8
	minLogSlotCount  = 256
	maxLogSlotCount  = 16384
)

// logExtent is the part of a meta page that describes the write-ahead log. Its fields are in stored order.
type logExtent struct {
	// FirstPage starts a ring of SlotCount slots. Position p of the log is in slot p modulo SlotCount.
	FirstPage uint64
	SlotCount uint32
	// ID is random, so that no page of another ring is valid in this one.
	ID uint64
	// Start is the position of the first record that the tree lacks.
	Start uint64
	// These locate the changes of layerRemainder. RemainderPageCount is 0 if there are none.
	RemainderPage                         uint64
	RemainderPageCount, RemainderChecksum uint32
}

func (e *logExtent) getRing() reference {
	return reference{page: e.FirstPage, pageCount: e.SlotCount * logCopyCount}
}

func (e *logExtent) getRemainder() reference {
	return reference{e.RemainderPage, e.RemainderPageCount, e.RemainderChecksum}
}

func (e *logExtent) getSlotOffset(position uint64) int64 {
	return int64(e.FirstPage)*PageSize + int64(position%uint64(e.SlotCount))*logSlotSize
}

// logHead is the state after the last record of the write-ahead log.
type logHead struct {
	layers                layers
	commitCount, sequence uint64
	// position is that of the next record.
	position uint64
}

// logPageHeader is the decoded header of a log page.
type logPageHeader struct {
	recordPosition                       uint64
	recordChecksum, pageIndex, pageCount uint32
}

// UseWriteAheadLog prepares f for many small commits in different partitions. Once the file has 8 MiB, a commit appends
// its changes to a log, with one sync, and a checkpoint writes the pages of many commits in the background. A Put or
// Delete may then succeed although its page is damaged; the change is kept, and Get and Salvage return it.
func (f *File) UseWriteAheadLog() {
	f.writerMutex.Lock()
	defer f.writerMutex.Unlock()
	f.minLogSlotCount = minLogSlotCount
	f.cache.Store(newPageCache(cachedLeafCountWithLog, cachedBranchCountWithLog))
}

// computeLogSlotCount returns the size of the ring that the commit after base needs. It is 0 for no log.
func (f *File) computeLogSlotCount(base *snapshot) uint32 {
	slotCount := uint32(1) << bits.Len64(min(base.PageCount/filePagesPerSlot, maxLogSlotCount)) >> 1
	if f.minLogSlotCount == 0 || slotCount < f.minLogSlotCount || !base.hasLogExtent() {
		return base.log.SlotCount
	}
	return max(slotCount, base.log.SlotCount)
}

// commitToLog durably appends the changes of t to the write-ahead log. If they do not fit, or the ring must grow, or
// t has changed a field of the meta pages that no record has, it commits t by a checkpoint instead.
func (f *File) commitToLog(t *Transaction) error {
	t.meta.CommitCount++
	pageCount := countLogPages(recordHeaderSize + computeChangesSize(t.changes))
	base, head := f.getState()
	end := head.position + uint64(pageCount)
	fits := func() bool {
		return end-base.log.Start < uint64(base.log.SlotCount) && f.computeLogSlotCount(base) == base.log.SlotCount &&
			t.meta.Version == base.Version && t.meta.FileID == base.FileID
	}
	needsCheckpoint := !fits()
	if err := f.collectCheckpoint(needsCheckpoint); err != nil {
		return err
	}
	if needsCheckpoint {
		base, _ = f.getState()
	}
	if !fits() {
		return f.runCheckpoint(t.layers[layerActive], t.meta, head.position, f.computeLogSlotCount(base))
	}
	record := byteOrder.AppendUint64(byteOrder.AppendUint64(f.recordBuffer[:0], t.meta.CommitCount), t.meta.Sequence)
	record = appendChanges(record, t.changes)
	f.recordBuffer = retainBuffer(record)
	if err := f.writeRecord(&base.log, head.position, record); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.head.layers[layerActive], f.head.position = t.layers[layerActive], end
	f.head.commitCount, f.head.sequence = t.meta.CommitCount, t.meta.Sequence
	if f.checkpointResult == nil && end-f.current.log.Start >= uint64(f.current.log.SlotCount/2) {
		f.startCheckpointLocked()
	}
	return nil
}

// retainBuffer returns buffer if it is small enough to keep for the next commit, and otherwise nil.
func retainBuffer[Element any](buffer []Element) []Element {
	const maxRetainedSize = 4 << 20
	if uintptr(cap(buffer))*unsafe.Sizeof(buffer[0]) > maxRetainedSize {
		return nil
	}
	return buffer
}

func (f *File) recycleChangeBuffers(t *Transaction) {
	for index, buffer := range [...][]change{t.changes, t.previousChanges} {
		clear(buffer)
		f.changeBuffers[index] = retainBuffer(buffer[:0])
	}
}

func countLogPages(recordSize int) int { return (recordSize + logPayloadSize - 1) / logPayloadSize }

// writeRecord writes record at position of the ring of log, and syncs it.
func (f *File) writeRecord(log *logExtent, position uint64, record []byte) error {
	slots := f.slotBuffer[:0]
	header := logPageHeader{position, computeChecksum(record), 0, uint32(countLogPages(len(record)))}
	for payload := range slices.Chunk(record, logPayloadSize) {
		slots = log.appendPage(slots, header, payload)
		slots = append(slots, slots[len(slots)-PageSize:]...)
		header.pageIndex++
	}
	f.slotBuffer = retainBuffer(slots)
	offset, ringOffset := log.getSlotOffset(position), log.getSlotOffset(0)
	sizeBeforeWrap := min(int64(len(slots)), ringOffset+int64(log.SlotCount)*logSlotSize-offset)
	_, err := f.file.WriteAt(slots[:sizeBeforeWrap], offset)
	if wrapped := slots[sizeBeforeWrap:]; err == nil && len(wrapped) > 0 {
		_, err = f.file.WriteAt(wrapped, ringOffset)
	}
	if err == nil {
		err = f.syncFile()
	}
	if err != nil {
		// A failed sync leaves the record readable but clean. The next process would take it for durable.
		_, revertErr := f.file.WriteAt(make([]byte, logSlotSize), offset)
		return errors.Join(err, revertErr)
	}
	// This empty record makes Open refuse a file that has lost both copies of the last one. It has
	// the second copy, so that it hides no first one. As in eraseRoot, a failure fails only later commits.
	end := position + uint64(header.pageCount)
	marker := log.appendPage(slots[:0], logPageHeader{recordPosition: end}, nil)
	if _, err := f.file.WriteAt(marker, log.getSlotOffset(end)+PageSize); err != nil {
		f.writeErr.CompareAndSwap(nil, &err)
	}
	return nil
}

// appendPage appends a page of the ring of e to buffer.
func (e *logExtent) appendPage(buffer []byte, header logPageHeader, payload []byte) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(append(buffer, 0, 0, 0, 0), e.ID), header.recordPosition)
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, header.recordChecksum), header.pageIndex)
	buffer = append(byteOrder.AppendUint32(buffer, header.pageCount), payload...)
	buffer = append(buffer, make([]byte, logPayloadSize-len(payload))...)
	byteOrder.PutUint32(buffer[start:], computeChecksum(buffer[start+4:]))
	return buffer
}

// pageRepair is the content that the file must get at offset.
type pageRepair struct {
	offset int64
	data   []byte
}

// readSlot returns an intact copy of the page at position of the ring of log, or nil if there is none.
// If the other copy differs, it also returns its repair.
func (f *File) readSlot(log *logExtent, position uint64) ([]byte, logPageHeader, []pageRepair, error) {
	slot, offset := make([]byte, logSlotSize), log.getSlotOffset(position)
	if err := readFull(f.file, f.path, slot, offset); err != nil {
		return nil, logPageHeader{}, nil, err
	}
	for index := range logCopyCount {
		page, otherOffset := slot[index*PageSize:][:PageSize], (1-index)*PageSize
		header := logPageHeader{
			byteOrder.Uint64(page[12:]), byteOrder.Uint32(page[20:]),
			byteOrder.Uint32(page[24:]), byteOrder.Uint32(page[28:]),
		}
		switch {
		case byteOrder.Uint64(page[4:]) != log.ID || header.recordPosition+uint64(header.pageIndex) != position:
		case byteOrder.Uint32(page) != computeChecksum(page[4:]):
		case bytes.Equal(page, slot[otherOffset:][:PageSize]):
			return page, header, nil, nil
		default:
			return page, header, []pageRepair{{offset + int64(otherOffset), page}}, nil
		}
	}
	return nil, logPageHeader{}, nil, nil
}

// readRecord returns the record at position of the ring of log with its padding, or nil unless all of it is there.
func (f *File) readRecord(log *logExtent, position uint64) (record []byte, repairs []pageRepair, err error) {
	for expected := (logPageHeader{position, 0, 0, 1}); expected.pageIndex < expected.pageCount; expected.pageIndex++ {
		page, header, slotRepairs, err := f.readSlot(log, position+uint64(expected.pageIndex))
		if expected.pageIndex == 0 {
			expected.recordChecksum, expected.pageCount = header.recordChecksum, header.pageCount
		}
		// An interrupted append may have left pages of another record for this position.
		if page == nil || header != expected || header.pageCount == 0 {
			return nil, nil, err
		}
		record, repairs = append(record, page[logHeaderSize:]...), append(repairs, slotRepairs...)
	}
	return record, repairs, nil
}

// replayLog sets f.head from f.current and its write-ahead log. It returns the writes that give each record two copies.
func (f *File) replayLog() (repairs []pageRepair, err error) {
	log, head := &f.current.log, &f.head
	*head = logHead{commitCount: f.current.CommitCount, sequence: f.current.Sequence, position: log.Start}
	if log.SlotCount == 0 {
		return nil, nil
	}
	if head.layers[layerRemainder], err = f.readRemainder(log.getRemainder()); err != nil {
		return nil, err
	}
	for {
		record, recordRepairs, err := f.readRecord(log, head.position)
		if err != nil {
			return nil, err
		}
		if record == nil {
			next, erasures, err := f.findNextRecord(log, head.position)
			if err != nil || next == head.position {
				return append(repairs, erasures...), err
			} else if !f.skipsLostCommit {
				return nil, fmt.Errorf("%s: %w: both copies of a page of record %d are unreadable", f.path, ErrLostCommit, head.position)
			}
			head.position, f.hasSkippedCommit = next, true
			continue
		}
		if head.layers[layerActive] == nil {
			head.layers[layerActive] = newMemtable()
		}
		if !decodeChanges(head.layers[layerActive], record[recordHeaderSize:]) {
			return nil, describeDamage(f.path, "record %d of the write-ahead log is malformed", head.position)
		}
		head.commitCount, head.sequence = byteOrder.Uint64(record), byteOrder.Uint64(record[8:])
		head.position += uint64(countLogPages(len(record)))
		repairs = append(repairs, recordRepairs...)
	}
}

// findNextRecord returns the position of the first record after the unreadable one at end, which was then acknowledged.
// Without one it returns end, and the erasure of an interrupted record, which a second interrupted append could make readable.
// It searches the whole ring unless end has the marker of writeRecord, because a lost record may have any length.
func (f *File) findNextRecord(log *logExtent, end uint64) (next uint64, erasures []pageRepair, err error) {
	for position, limit := end, log.Start+uint64(log.SlotCount); position < limit; position++ {
		page, header, _, err := f.readSlot(log, position)
		switch {
		case err != nil:
			return 0, nil, err
		case page != nil && header.recordPosition > end:
			return header.recordPosition, nil, nil
		case page != nil && position == end && header.pageCount > 0:
			erasures = []pageRepair{{log.getSlotOffset(end), make([]byte, logSlotSize)}}
		case page != nil && position == end:
			limit = min(limit, end+lookAheadSlotCount)
		}
	}
	return end, erasures, nil
}

func (f *File) readRemainder(stored reference) (*memtable, error) {
	if stored.pageCount == 0 {
		return nil, nil
	}
	data, err := f.readVerifiedPages(stored)
	table := newMemtable()
	if err == nil && !decodeChanges(table, data) {
		err = describeDamage(f.path, "page %d is malformed", stored.page)
	}
	return table, err
}
