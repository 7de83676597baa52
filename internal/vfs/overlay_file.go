package vfs

import (
	"io"
	"maps"
	"sync"
)

const overlayPageSize = 4096

// overlayContent is a file of an overlay: pages in memory, over the first baseSize bytes of basePath, over zeros.
type overlayContent struct {
	// basePath is empty if the file was created in memory.
	basePath       string
	baseSize, size int64
	// pages holds the written pages, by index.
	pages map[int64][]byte
}

// overlayFile is an open overlayContent.
type overlayFile struct {
	*overlayContent
	// mutex is that of the overlay.
	mutex *sync.Mutex
	// base is nil if basePath is empty.
	base File
}

// readBase fills buffer with the bytes at offset that no page replaces.
func (f *overlayFile) readBase(buffer []byte, offset int64) (err error) {
	size := min(int64(len(buffer)), max(f.baseSize-offset, 0))
	clear(buffer[size:])
	if size > 0 {
		_, err = f.base.ReadAt(buffer[:size], offset)
	}
	return err
}

func (f *overlayFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	size := min(int64(len(buffer)), max(f.size-offset, 0))
	if err := f.readBase(buffer[:size], offset); err != nil {
		return 0, err
	}
	for position := offset; position < offset+size; position += overlayPageSize - position%overlayPageSize {
		if page := f.pages[position/overlayPageSize]; page != nil {
			copy(buffer[position-offset:size], page[position%overlayPageSize:])
		}
	}
	if size < int64(len(buffer)) {
		return int(size), io.EOF
	}
	return int(size), nil
}

func (f *overlayFile) WriteAt(data []byte, offset int64) (count int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for count < len(data) {
		position := offset + int64(count)
		index := position / overlayPageSize
		page := f.pages[index]
		if page == nil {
			page = make([]byte, overlayPageSize)
			if err := f.readBase(page, index*overlayPageSize); err != nil {
				return count, err
			}
			f.pages[index] = page
		}
		count += copy(page[position%overlayPageSize:], data[count:])
		f.size = max(f.size, offset+int64(count))
	}
	return count, nil
}

func (f *overlayFile) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.size, f.baseSize = size, min(f.baseSize, size)
	maps.DeleteFunc(f.pages, func(index int64, _ []byte) bool { return index*overlayPageSize >= size })
	if page := f.pages[size/overlayPageSize]; page != nil {
		clear(page[size%overlayPageSize:])
	}
	return nil
}

func (f *overlayFile) Size() (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.size, nil
}

func (f *overlayFile) ReadOnce(buffer []byte) ([]byte, error) { return ReadAll(f, buffer) }

func (*overlayFile) Sync() error { return nil }

func (f *overlayFile) Close() error {
	if f.base == nil {
		return nil
	}
	return f.base.Close()
}
