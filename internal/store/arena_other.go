//go:build !linux

package store

func (*arena) allocateChunk() []byte { return make([]byte, chunkSize) }
