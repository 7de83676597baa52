package armor

import (
	"bytes"
	"fmt"
)

// DecodeVersioned is [Decode] for a kind with the format versions up to maxVersion. It also returns the version.
func DecodeVersioned(kind string, maxVersion int, text []byte) (body []byte, version int, err error) {
	body, err = decodeNewest(kind, maxVersion, text)
	if err != nil {
		return nil, 0, err
	}
	text = normalizeText(text)
	for other := FirstVersion; other <= maxVersion; other++ {
		if !bytes.Contains(text, buildPrefix(kind, other)) {
			continue
		}
		if version != 0 {
			return nil, 0, fmt.Errorf("%w: the text holds a %s of format version %d and one of version %d; "+
				"pass one at a time", ErrMalformed, kind, version, other)
		}
		version = other
	}
	return body, version, nil
}
