package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"example.com/lodestone/internal/vfs"
)

const readAheadSize = 1 << 20

// Read calls visit with each record of the log at path, in order, and changes
// nothing. It ignores a torn tail. A record is valid only during its call.
//
// An error that wraps [ErrCorrupt] comes after the records that precede the
// corruption. An error of visit stops the read and is returned wrapped.
func Read(fs vfs.FS, path string, visit func(record []byte) error) error {
	return readLog(fs, path, visit, true)
}

// ReadComplete is [Read] for a log whose last append was not interrupted. A torn tail gives [ErrIncomplete].
func ReadComplete(fs vfs.FS, path string, visit func(record []byte) error) error {
	return readLog(fs, path, visit, false)
}

func readLog(fs vfs.FS, path string, visit func(record []byte) error, isTornTailAllowed bool) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	offset, err := readRecords(file, visit)
	if err == nil && !isTornTailAllowed {
		err = checkPadding(file, offset)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read log %s: %w", path, err)
	}
	return nil
}

// checkPadding returns ErrIncomplete unless file has only zeros from offset on.
func checkPadding(file vfs.File, offset int64) error {
	tail, err := io.ReadAll(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	if err == nil && len(bytes.TrimRight(tail, "\x00")) > 0 {
		return fmt.Errorf("%w at byte %d", ErrIncomplete, offset)
	}
	return err
}

// readRecords returns the offset at which the valid frames of file end.
func readRecords(file vfs.File, visit func(record []byte) error) (int64, error) {
	fileSize, err := file.Size()
	if err != nil {
		return 0, err
	}
	reader := bufferedReader{file: file, fileSize: fileSize}
	header, err := reader.read(0, HeaderSize)
	if err != nil {
		return 0, err
	}
	if err := checkHeader(header); err != nil {
		return 0, err
	}
	for offset := int64(HeaderSize); ; {
		payload, err := reader.readPayload(offset)
		if err != nil || payload == nil {
			return offset, err
		}
		if err := visitRecords(payload, visit); err != nil {
			return offset, err
		}
		offset += int64(len(payload)) + frameOverhead
	}
}

func visitRecords(payload []byte, visit func(record []byte) error) error {
	for len(payload) > 0 {
		length, prefixSize := binary.Uvarint(payload)
		if prefixSize <= 0 || length > uint64(len(payload)-prefixSize) {
			return fmt.Errorf("%w: a record is longer than its batch", ErrCorrupt)
		}
		payload = payload[prefixSize:]
		if err := visit(payload[:length:length]); err != nil {
			return err
		}
		payload = payload[length:]
	}
	return nil
}

// bufferedReader reads a file at offsets that never decrease.
type bufferedReader struct {
	file         vfs.File
	fileSize     int64
	buffer       []byte
	bufferOffset int64
}

// read returns size bytes at offset, or fewer at the end of the file.
func (r *bufferedReader) read(offset, size int64) ([]byte, error) {
	size = min(size, r.fileSize-offset)
	if offset+size > r.bufferOffset+int64(len(r.buffer)) {
		readSize := min(max(size, readAheadSize), r.fileSize-offset)
		if int64(cap(r.buffer)) < readSize {
			r.buffer = make([]byte, readSize)
		}
		r.buffer, r.bufferOffset = r.buffer[:readSize], offset
		if _, err := r.file.ReadAt(r.buffer, offset); err != nil {
			return nil, err
		}
	}
	return r.buffer[offset-r.bufferOffset:][:size], nil
}

// readPayload returns the payload of the frame at offset, or nil at the end of the log.
func (r *bufferedReader) readPayload(offset int64) ([]byte, error) {
	header, err := r.read(offset, frameHeaderSize)
	if err != nil {
		return nil, err
	}
	if size := parseFrameSize(header, offset); size > 0 && offset+size <= r.fileSize {
		frame, err := r.read(offset, size)
		if err != nil {
			return nil, err
		}
		if payload, isValid := parsePayload(frame); isValid {
			return payload, nil
		}
	}
	tail, err := r.read(offset, r.fileSize)
	if err != nil || isTornTail(tail, offset) {
		return nil, err
	}
	return nil, fmt.Errorf("%w: checksum mismatch in the batch at byte %d of %d", ErrCorrupt, offset, r.fileSize)
}
