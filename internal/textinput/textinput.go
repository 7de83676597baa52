// Package textinput turns the bytes of every text input into UTF-8. It removes a
// byte order mark and converts UTF-16 that has one, which is what Windows editors
// and PowerShell write. All other input passes unchanged.
package textinput

import (
	"bytes"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns a reader of the decoded input.
func NewReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// Decode returns a decoded copy of data.
func Decode(data []byte) []byte {
	// Each byte order mark starts with a byte outside ASCII. A reader would allocate 8 KiB.
	if len(data) > 0 && data[0] < utf8.RuneSelf {
		return bytes.Clone(data)
	}
	text := bytes.NewBuffer(make([]byte, 0, len(data)+bytes.MinRead))
	_, _ = text.ReadFrom(NewReader(bytes.NewReader(data))) // Invalid UTF-16 becomes U+FFFD, not an error.
	return text.Bytes()
}

// Read returns the decoded input. It stops after maxSize+1 bytes of the
// result, so that the caller can refuse input that exceeds maxSize.
func Read(input io.Reader, maxSize int) ([]byte, error) {
	return io.ReadAll(io.LimitReader(NewReader(input), int64(maxSize)+1))
}

// ReadFile is [Read] for the file at path.
func ReadFile(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(file, maxSize)
}
