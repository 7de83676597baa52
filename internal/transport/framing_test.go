package transport

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
)

// FuzzReadMessages checks that the messages do not depend on how reads split
// the stream, and that they are the stream's own.
func FuzzReadMessages(f *testing.F) {
	const maxSize = 3 * idleReadSize
	f.Add(appendMessage(appendMessage(appendMessage(nil, []byte("first")), nil), make([]byte, maxSize)))
	f.Add(appendMessage(appendMessage(nil, []byte("first")), make([]byte, maxSize+1)))
	f.Add([]byte{0xFF, 0xFF, 0xFF, 0xFF})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var expected []byte
		for rest := stream; len(rest) >= prefixSize && getFramedSize(rest) <= int64(min(len(rest), prefixSize+maxSize)); {
			if size := getFramedSize(rest); size > prefixSize {
				expected = append(expected, rest[:size]...)
			}
			rest = rest[getFramedSize(rest):]
		}
		for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
			var actual []byte
			err := new(counters).readMessages(wrap(bytes.NewReader(stream)), idleReadSize, maxSize, func(messages [][]byte, _ int) {
				for _, message := range messages {
					actual = appendMessage(actual, message)
				}
			})
			if err == nil || !bytes.Equal(actual, expected) {
				t.Fatalf("%d bytes of messages with error %v, expected %d bytes and an error", len(actual), err, len(expected))
			}
		}
	})
}
