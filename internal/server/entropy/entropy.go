// Package entropy is a server's one source of nonces, keys and IDs.
package entropy

import (
	"encoding/binary"
	"io"
)

// Source reads secret random values from Reader. It is as safe for concurrent use as Reader is.
type Source struct{ Reader io.Reader }

// Fill overwrites buffer with random bytes.
func (s Source) Fill(buffer []byte) {
	if _, err := io.ReadFull(s.Reader, buffer); err != nil {
		panic(err) // crypto/rand.Reader never fails.
	}
}

// Uint64 implements rand.Source.
func (s Source) Uint64() uint64 {
	var buffer [8]byte
	s.Fill(buffer[:])
	return binary.LittleEndian.Uint64(buffer[:])
}
