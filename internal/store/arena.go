package store

import (
	"sync"
	"unsafe"
)

const (
	cacheLineSize, hugePageSize = 64, 2 << 20
	// chunkSize is a whole number of huge pages, which 14 loaded segments fill.
	chunkSize = 40 << 20
	// pageSize is the alignment that a direct read needs.
	pageSize = 4096
	// maxHeapBytes is how much an arena allocates on the Go heap, so that a small table stays small.
	maxHeapBytes = 6 << 20
)

// arena allocates memory that holds no pointer, and is valid while the arena is reachable.
// It is safe for concurrent use.
type arena struct {
	mutex          sync.Mutex
	allocatedBytes int
	unused         []byte
}

// allocateBytes returns size zeros, at most chunkSize. Outside the Go heap, their address is a multiple of alignment,
// a power of two of at most pageSize, and the faults of huge pages are taken. A nil arena allocates on the Go heap.
func (a *arena) allocateBytes(size, alignment int) []byte {
	memory := a.takeMapped(size, alignment)
	if memory == nil {
		return make([]byte, size)
	}
	// A first read would map a shared page of zeros, and the next write would fault again.
	for offset := 0; offset < size; offset += hugePageSize {
		memory[offset] = 0
	}
	memory[size-1] = 0
	return memory
}

// takeMapped returns part of a chunk, or nil if the allocation belongs on the Go heap.
func (a *arena) takeMapped(size, alignment int) (memory []byte) {
	if a == nil {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.allocatedBytes += size
	if a.allocatedBytes <= maxHeapBytes {
		return nil
	}
	a.unused = alignStart(a.unused, alignment)
	if len(a.unused) < size {
		a.unused = a.allocateChunk()
	}
	memory, a.unused = a.unused[:size:size], a.unused[size:]
	return memory
}

// alignStart returns memory from its first address that is a multiple of alignment.
func alignStart(memory []byte, alignment int) []byte {
	skippedBytes := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) & uintptr(alignment-1))
	return memory[min(skippedBytes, len(memory)):]
}

// allocateArray returns a zero T that starts at a cache line.
func allocateArray[T stateArrays | tagArray | numberArray](a *arena) *T {
	var array *T
	return viewArray[T](a.allocateBytes(int(unsafe.Sizeof(*array)), cacheLineSize))
}

// viewArray returns memory, which has the size and the alignment of a T, as a T. It returns nil for nil.
func viewArray[T stateArrays | tagArray | numberArray](memory []byte) *T {
	return (*T)(unsafe.Pointer(unsafe.SliceData(memory)))
}
