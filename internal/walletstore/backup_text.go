package walletstore

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/textinput"
)

const (
	backupKind = "backup"
	// contentVersion is the format version of the lines of a backup with content. A key file keeps armor.FirstVersion.
	contentVersion = 2
	// partSize is the number of bytes that one line of a backup carries.
	partSize = 1 << 20
)

// backupPrefixPattern matches the start of a line of each version up to contentVersion. Its matches have one length.
var backupPrefixPattern = regexp.MustCompile("lodestone-" + backupKind + "-[12]:")

// partWriter writes bytes as lines of armored text.
type partWriter struct {
	output  io.Writer
	version int
	part    []byte
}

func (w *partWriter) Write(data []byte) (size int, err error) {
	for w.part = append(w.part, data...); len(w.part) > partSize && err == nil; w.part = w.part[partSize:] {
		err = w.writeLine(w.part[:partSize])
	}
	return len(data), err
}

// Close writes the last line.
func (w *partWriter) Close() error { return w.writeLine(w.part) }

func (w *partWriter) writeLine(part []byte) error {
	_, err := w.output.Write(append(armor.EncodeVersion(backupKind, w.version, part), '\n'))
	return err
}

// partReader reads the bytes that a partWriter wrote.
type partReader struct {
	lines *bufio.Scanner
	// unread holds the decoded bytes that Read has yet to return.
	unread []byte
	// digests holds the SHA-256 of each part so far.
	digests map[[sha256.Size]byte]bool
	// err is io.EOF, or the cause that the decryption and decompression of its bytes may obscure.
	err error
	// fragmentErr describes the first fragment that was skipped, such as the start of the backup in a mail's subject.
	fragmentErr error
}

func newPartReader(input io.Reader) *partReader {
	lines := bufio.NewScanner(textinput.NewReader(input))
	lines.Buffer(nil, armor.MaxTextSize+1)
	prefixSize := len(backupPrefixPattern.Find(armor.Encode(backupKind, nil)))
	// A part ends at the next prefix, not at a line end, because an editor may have wrapped it.
	searchedSize, hasPrefix := 0, false
	lines.Split(func(text []byte, isAtEnd bool) (size int, part []byte, err error) {
		for {
			match := backupPrefixPattern.FindIndex(text[searchedSize:])
			if match == nil {
				break
			}
			if hasPrefix {
				size, searchedSize, hasPrefix = searchedSize+match[0], 0, false
				return size, text[:size], nil
			}
			searchedSize, hasPrefix = searchedSize+match[1], true
		}
		if searchedSize = max(searchedSize, len(text)-prefixSize); isAtEnd {
			return len(text), text, bufio.ErrFinalToken
		}
		return 0, nil, nil
	})
	return &partReader{lines: lines, digests: map[[sha256.Size]byte]bool{}}
}

func (r *partReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 && r.err == nil {
		var parts [][]byte
		if parts, r.err = r.readParts(); r.err != nil {
			break
		}
		for _, part := range parts {
			// A reply to a mail repeats its text. Parts of one backup are compressed, and so never equal.
			if digest := sha256.Sum256(part); !r.digests[digest] {
				r.digests[digest], r.unread = true, append(r.unread, part...)
			}
		}
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	size := copy(buffer, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

// readParts returns the next part, and any that follow it under a prefix that is itself wrapped.
func (r *partReader) readParts() ([][]byte, error) {
	switch isPart, err := r.lines.Scan(), r.lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("%w: more than %d bytes, the limit for one line of a backup", armor.ErrTooLarge, armor.MaxTextSize)
	case err != nil:
		return nil, err
	case !isPart:
		return nil, io.EOF
	}
	parts, err := armor.DecodeAll(backupKind, contentVersion, r.lines.Bytes())
	if armor.IsFragment(err) { // If it was a part, the content does not decode.
		r.fragmentErr = cmp.Or(r.fragmentErr, err)
		return nil, nil
	}
	return parts, err
}

// explainFailure returns the cause of a failure to decode the bytes of r.
func (r *partReader) explainFailure() error {
	if r.err != nil && !errors.Is(r.err, io.EOF) {
		return r.err
	}
	return cmp.Or(r.fragmentErr, errInvalidContent)
}
