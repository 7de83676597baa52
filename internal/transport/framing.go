package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"
)

const (
	// prefixSize is the size of the little-endian length before each message on a stream.
	prefixSize = 4
	// idleReadSize is the read buffer of a wallet's connection between large
	// messages. It holds any packet that would fit a datagram.
	idleReadSize = 1280
	// retainedBufferSize is the largest buffer that a peer link keeps while it is underused.
	retainedBufferSize = 64 << 10
	// maxBufferGrowth bounds a read buffer by a multiple of the bytes that have arrived.
	maxBufferGrowth = 16
)

func appendMessage(buffer, message []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(message))), message...)
}

// getFramedSize returns the size, prefix included, of the message that starts buffer.
func getFramedSize(buffer []byte) int64 {
	return prefixSize + int64(binary.LittleEndian.Uint32(buffer))
}

// bufferPools holds buffers for one message of 64 KiB, 256 KiB and so on up to 16 MiB.
var bufferPools [5]sync.Pool

// pooledBuffer is a read buffer that a connection holds while a message is incomplete.
type pooledBuffer struct {
	data []byte
	pool *sync.Pool
}

func acquireBuffer(minSize int) *pooledBuffer {
	class := 0
	for prefixSize+retainedBufferSize<<(2*class) < minSize {
		class++
	}
	if buffer, ok := bufferPools[class].Get().(*pooledBuffer); ok {
		return buffer
	}
	return &pooledBuffer{make([]byte, prefixSize+retainedBufferSize<<(2*class)), &bufferPools[class]}
}

func (b *pooledBuffer) release() {
	if b != nil {
		b.pool.Put(b)
	}
}

// readMessages calls handle after each read with all the messages that the read
// completed, which are valid only during the call. It skips empty messages, so
// the batch may be empty. heldSize is the size of the buffer that holds an
// incomplete message, or 0 if there is none: the next read then needs only
// idleSize bytes. It returns the read error, or an error for a message above maxSize bytes.
func (c *counters) readMessages(reader io.Reader, idleSize, maxSize int, handle func(messages [][]byte, heldSize int)) error {
	idleBuffer := make([]byte, idleSize)
	var held *pooledBuffer
	defer func() { held.release() }()
	var messages [][]byte
	for buffer, filled := idleBuffer, 0; ; {
		readSize, readError := reader.Read(buffer[filled:])
		filled += readSize
		rest, incompleteSize := buffer[:filled], 0
		for len(rest) >= prefixSize {
			end := getFramedSize(rest)
			if end > int64(prefixSize+maxSize) {
				readError = fmt.Errorf("message of %d bytes, expected at most %d", end-prefixSize, maxSize)
				break
			}
			if end > int64(len(rest)) {
				incompleteSize = int(end)
				break
			}
			if end > prefixSize {
				messages = append(messages, rest[prefixSize:end:end])
			}
			rest = rest[end:]
		}
		next, nextBuffer := held, buffer
		switch neededSize := min(incompleteSize, maxBufferGrowth*len(rest)); {
		case len(rest) == 0:
			next, nextBuffer = nil, idleBuffer
		case neededSize > len(buffer) || held == nil && filled == len(buffer):
			next = acquireBuffer(neededSize)
			nextBuffer = next.data
		}
		if readSize > 0 {
			c.messagesReceived.Add(uint64(len(messages)))
			handle(messages, min(len(rest), 1)*len(nextBuffer))
			clear(messages)
			messages = messages[:0]
		}
		if next != held || len(rest) < filled {
			filled = copy(nextBuffer, rest)
		}
		if next != held {
			held.release()
			held, buffer = next, nextBuffer
		}
		if readError != nil {
			return readError
		}
	}
}
