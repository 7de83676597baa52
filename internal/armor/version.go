package armor

import (
	"bytes"
	"cmp"
	"fmt"
)

// DecodeVersioned is [Decode] for a kind with the format versions up to maxVersion. It also returns the version.
func DecodeVersioned(kind string, maxVersion int, text []byte) (body []byte, version int, err error) {
	if err := checkTextSize(kind, text); err != nil {
		return nil, 0, err
	}
	text = normalizeText(text)
	var damageErr, fragmentErr error
	for candidate := maxVersion; candidate >= FirstVersion; candidate-- {
		bodies, err := decodeVersion(kind, candidate, text)
		if IsFragment(err) {
			fragmentErr = cmp.Or(fragmentErr, err)
		} else {
			damageErr = cmp.Or(damageErr, err)
		}
		for _, other := range bodies {
			// Choosing one of several would silently drop the others.
			if version != 0 && (version != candidate || !bytes.Equal(other, body)) {
				return nil, 0, fmt.Errorf("%w: the text holds more than one %s, and they differ; pass one at a time",
					ErrMalformed, kind)
			}
			body, version = other, candidate
		}
	}
	switch {
	case version != 0 && damageErr == nil:
		return body, version, nil
	case version != 0:
		return nil, 0, fmt.Errorf("%w: the text holds an intact %s, and a damaged one that may be another; "+
			"pass only the intact one", ErrMalformed, kind)
	case damageErr != nil || fragmentErr != nil:
		return nil, 0, cmp.Or(damageErr, fragmentErr)
	default:
		return nil, 0, fmt.Errorf("%w: %w", ErrMalformed, describeMissingPrefix(kind, maxVersion, text))
	}
}
