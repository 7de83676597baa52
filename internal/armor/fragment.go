package armor

import "errors"

const (
	// minStringSize is the number of characters after a prefix below which a damaged string is a fragment.
	// A mail's subject and a copy with markup have fewer. Every intact payment, export and backup has more.
	minStringSize = 64
	// startSize is the number of characters that identify a string. Those of a payment include its first coin.
	startSize = 40
)

// damagedString is an invalid string that is no fragment.
type damagedString struct {
	start string
	err   error
}

// fragmentError is the error of text that has only fragments.
type fragmentError struct{ error }

func (e fragmentError) Unwrap() error { return e.error }

// IsFragment reports whether err, from [DecodeAll], is about a prefix with little or no data after it.
func IsFragment(err error) bool {
	_, isMatch := errors.AsType[fragmentError](err)
	return isMatch
}

// isFragment reports whether encoded, the text after a prefix, is too short for a string or lacks a length field.
func isFragment(encoded []byte) bool {
	// The length is below MaxTextSize, so its first 6 bits are 0. Prose rarely continues with a capital A.
	if len(encoded) < minStringSize || encoded[0] != 'A' {
		return true
	}
	_, err := encoding.AppendDecode(nil, encoded[:minStringSize])
	return err != nil
}

func getStart(encoded []byte) string { return string(encoded[:min(startSize, len(encoded))]) }
