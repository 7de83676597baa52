// Package armor encodes bytes as one pasteable string that names its kind and
// format version, and carries a length and a checksum. docs/formats.md has the layout.
package armor

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"unicode"
	"unicode/utf8"

	"example.com/lodestone/internal/textinput"
)

// MaxTextSize is the largest input of [Decode] in bytes, white space included.
const MaxTextSize = 64 << 20

// FirstVersion is the format version of [Encode] and [Decode].
const FirstVersion = 1

const (
	lengthSize   = 4
	checksumSize = 8
)

var (
	// ErrMalformed reports text that is truncated, altered, or of another kind or version.
	ErrMalformed = errors.New("malformed input")
	// ErrTooLarge reports text of more than MaxTextSize bytes.
	ErrTooLarge = errors.New("input too large")
)

var (
	encoding      = base64.RawURLEncoding.Strict()
	prefixPattern = regexp.MustCompile(`lodestone-([a-z-]{1,24})-(\d{1,4}):`)
)

func buildPrefix(kind string, version int) []byte {
	return []byte("lodestone-" + kind + "-" + strconv.Itoa(version) + ":")
}

func computeChecksum(prefix, data []byte) []byte {
	digest := sha256.New()
	digest.Write(prefix)
	digest.Write(data)
	return digest.Sum(nil)[:checksumSize]
}

// Encode returns body as one line of ASCII without a line end.
func Encode(kind string, body []byte) []byte { return EncodeVersion(kind, FirstVersion, body) }

// EncodeVersion is [Encode] for a format version of kind. A reader that lacks that version asks for an upgrade.
func EncodeVersion(kind string, version int, body []byte) []byte {
	prefix, data := buildPrefix(kind, version), make([]byte, 0, lengthSize+len(body)+checksumSize)
	data = append(binary.BigEndian.AppendUint32(data, uint32(len(body))), body...)
	return encoding.AppendEncode(prefix, append(data, computeChecksum(prefix, data)...))
}

// ContainsPrefix reports whether text contains the start of a result of [Encode] of any kind.
func ContainsPrefix(text string) bool { return prefixPattern.MatchString(text) }

// Decode returns the body of the one string of kind in text. It ignores the text around
// that string, copies of it, even damaged ones, fragments, and white space, invisible format characters, mail quoting
// and quoted-printable line breaks within it. An error wraps [ErrMalformed] or
// [ErrTooLarge] and never quotes the body.
func Decode(kind string, text []byte) ([]byte, error) {
	body, _, err := DecodeVersioned(kind, FirstVersion, text)
	return body, err
}

// DecodeAll is [Decode] for one or more strings, which may differ. It returns the bodies of the valid ones in order,
// and the error of the first other that is neither a copy of one nor a fragment beside one. If text has
// only fragments, [IsFragment] holds for the error. It reads the highest format version up to maxVersion that text has.
func DecodeAll(kind string, maxVersion int, text []byte) (bodies [][]byte, err error) {
	if err := checkTextSize(kind, text); err != nil {
		return nil, err
	}
	text = normalizeText(text)
	for version := maxVersion; version >= FirstVersion; version-- {
		if bodies, err := decodeVersion(kind, version, text); bodies != nil || err != nil {
			return bodies, err
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrMalformed, describeMissingPrefix(kind, maxVersion, text))
}

func checkTextSize(kind string, text []byte) error {
	if len(text) > MaxTextSize {
		return fmt.Errorf("%w: more than %d bytes, the limit for a %s", ErrTooLarge, MaxTextSize, kind)
	}
	return nil
}

// decodeVersion is DecodeAll for one version and a normalized text. Both results are nil if text lacks that prefix.
func decodeVersion(kind string, version int, text []byte) (bodies [][]byte, err error) {
	prefix := buildPrefix(kind, version)
	_, rest, hasPrefix := bytes.Cut(text, prefix)
	if !hasPrefix {
		return nil, nil
	}
	intactStarts := map[string]bool{}
	var damaged []damagedString
	var fragmentErr error
	for encoded := range bytes.SplitSeq(rest, prefix) {
		body, err := decodeBody(kind, prefix, encoded)
		switch {
		case err == nil:
			bodies, intactStarts[getStart(encoded)] = append(bodies, body), true
		case !isFragment(encoded):
			damaged = append(damaged, damagedString{getStart(encoded), fmt.Errorf("%w: %w", ErrMalformed, err)})
		case fragmentErr == nil:
			fragmentErr = fragmentError{fmt.Errorf("%w: %w", ErrMalformed, err)}
		}
	}
	for _, other := range damaged {
		if !intactStarts[other.start] {
			return bodies, other.err
		}
	}
	if len(bodies) == 0 {
		return nil, fragmentErr
	}
	return bodies, nil
}

// decodeBody decodes the start of encoded, the text after prefix.
func decodeBody(kind string, prefix, encoded []byte) ([]byte, error) {
	const lengthCharacterCount = 8
	header, err := decodeCharacters(kind, encoded, lengthCharacterCount)
	if err != nil {
		return nil, err
	}
	end := lengthSize + int64(binary.BigEndian.Uint32(header))
	characterCount := ((end+checksumSize)*8 + 5) / 6
	if characterCount > MaxTextSize {
		return nil, fmt.Errorf("the %s is altered: its length field exceeds the limit; copy it again", kind)
	}
	data, err := decodeCharacters(kind, encoded, int(characterCount))
	if err != nil {
		return nil, err
	}
	if int64(len(data)) < end || !bytes.Equal(data[end:], computeChecksum(prefix, data[:end])) {
		return nil, fmt.Errorf("the %s is altered, or truncated and followed by other text: its checksum does not match; copy it again", kind)
	}
	return data[lengthSize:end], nil
}

// decodeCharacters decodes the first count characters of encoded. Its result is short if the last one has excess bits.
func decodeCharacters(kind string, encoded []byte, count int) ([]byte, error) {
	data, err := encoding.AppendDecode(nil, encoded[:min(count, len(encoded))])
	if offset, isCorrupt := errors.AsType[base64.CorruptInputError](err); isCorrupt && !isBase64(encoded[offset]) {
		return nil, fmt.Errorf("the %s is altered or truncated at character %d after the prefix, which is not base64url; copy it again", kind, int64(offset)+1)
	}
	if len(encoded) < count {
		return nil, fmt.Errorf("the %s is truncated: %d characters after the prefix, expected at least %d; copy all of it", kind, len(encoded), count)
	}
	return data, nil
}

func isBase64(character byte) bool {
	_, err := encoding.DecodeString(string([]byte{character, 'A', 'A', 'A'}))
	return err == nil
}

// normalizeText returns text in UTF-8 without the ignored characters. It does not copy one line as [Encode] wrote it.
func normalizeText(text []byte) []byte {
	if line := bytes.TrimSpace(text); countPlainPrefix(line) == len(line) {
		return line
	}
	return removeIgnored(textinput.Decode(text))
}

// countPlainPrefix returns the number of printable ASCII characters at the start of text that are not ignored.
func countPlainPrefix(text []byte) (count int) {
	for count < len(text) && text[count] > ' ' && text[count] < utf8.RuneSelf && text[count] != '>' && text[count] != '=' {
		count++
	}
	return count
}

// removeIgnored compacts text in place.
func removeIgnored(text []byte) []byte {
	kept := text[:0]
	for len(text) > 0 {
		end := countPlainPrefix(text)
		character, size := utf8.DecodeRune(text[end:])
		if character != '>' && character != '=' && !unicode.IsSpace(character) && !unicode.Is(unicode.Cf, character) {
			end, size = end+size, 0
		}
		kept, text = append(kept, text[:end]...), text[end+size:]
	}
	return kept
}

func describeMissingPrefix(kind string, maxVersion int, text []byte) error {
	match := prefixPattern.FindSubmatch(text)
	switch {
	case len(text) == 0:
		return fmt.Errorf("the text is empty, expected a %s", kind)
	case match == nil:
		return fmt.Errorf("the text does not contain %q; it is truncated, or not a %s", "lodestone-"+kind+"-", kind)
	case string(match[1]) != kind:
		return fmt.Errorf("the text is a %s, expected a %s", match[1], kind)
	}
	return fmt.Errorf("%s format version is %s, expected %d; upgrade lodestone", kind, match[2], maxVersion)
}
