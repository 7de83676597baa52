package store

import (
	"sync"
	"unsafe"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// chunkSize is a whole number of 2 MiB huge pages.
	chunkSize       = 32 << 20
	chunkBlockCount = chunkSize / unsafe.Sizeof(blockArrays{})
)

// heapBlockCount is the number of blocks that a table allocates one at a time, so that a small table stays small.
const heapBlockCount = 32

// blockArrays is the memory of a full block. It holds no pointer.
type blockArrays struct {
	generations [BlockSize]coin.Generation
	tags        [BlockSize]coin.Tag
	numbers     [BlockSize]coin.AuthenticityNumber
	flags       [BlockSize / wordBits]flagWords
}

// arena allocates the arrays of full blocks. They are valid while the arena is
// reachable. It is safe for concurrent use.
type arena struct {
	mutex          sync.Mutex
	allocatedCount int
	unused         []blockArrays
}

// allocate returns zeroed arrays. A nil arena allocates on the Go heap.
func (a *arena) allocate() *blockArrays {
	if a == nil {
		return new(blockArrays)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.allocatedCount++; a.allocatedCount <= heapBlockCount {
		return new(blockArrays)
	}
	if len(a.unused) == 0 {
		a.unused = a.allocateChunk()
	}
	arrays := &a.unused[0]
	a.unused = a.unused[1:]
	return arrays
}

// allocateMapped is allocate with the page faults of huge pages already taken.
func (a *arena) allocateMapped() *blockArrays {
	arrays := a.allocate()
	// A first read would map a shared page of zeros, and the next write would fault again.
	arrays.generations[0], arrays.flags[len(arrays.flags)-1].hasNumber = 0, 0
	return arrays
}

// allocateBytes returns the memory of one allocation, for another use than a block.
func (a *arena) allocateBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(a.allocate())), unsafe.Sizeof(blockArrays{}))
}
