package client

import (
	"testing"
	"unsafe"
)

// The benchmark runs 2 million wallets, for which the next size class would cost 256 MB.
func TestClientFitsItsSizeClass(t *testing.T) {
	// The allocator adds a header of 8 bytes to an object of this size.
	const maxSize = 1024 - 8
	if size := unsafe.Sizeof(Client{}); size > maxSize {
		t.Errorf("a Client has %d bytes, expected at most %d", size, maxSize)
	}
}
