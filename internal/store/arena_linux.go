package store

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// allocateChunk maps memory outside the Go heap, where it does not raise the
// garbage collector's heap target and can use huge pages.
func (a *arena) allocateChunk() []byte {
	memory, err := unix.Mmap(-1, 0, chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Errorf("out of memory: map %d bytes for the coin table: %w", chunkSize, err))
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	runtime.AddCleanup(a, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return memory
}
