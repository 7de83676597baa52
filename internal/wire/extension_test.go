package wire

import (
	"errors"
	"reflect"
	"testing"
)

func TestAppendedFieldsAreIgnored(t *testing.T) {
	for _, f := range formats {
		for _, message := range f.examples {
			if parsed, err := f.parse(append(f.encode(message), 0xff, 7, 0)); err != nil || !reflect.DeepEqual(parsed, message) {
				t.Errorf("%s: extended message = %+v, %v, expected %+v", f.name, parsed, err, message)
			}
		}
	}
}

func TestUnknownFlagsAreIgnored(t *testing.T) {
	var first, second bool
	decoder := codec{data: []byte{0xfe}, decoding: true}
	if decoder.codeFlags(&first, &second); first || !second || decoder.finish() != nil {
		t.Errorf("flags = %t, %t with error %v, expected false, true", first, second, decoder.finish())
	}
}

func TestUnknownKindsAreReported(t *testing.T) {
	if request, err := new(RequestParser).Parse([]byte{100, 1, 2}); !errors.Is(err, ErrUnknownKind) || request.Op != 100 {
		t.Errorf("request has operation %d with error %v, expected 100 and ErrUnknownKind", request.Op, err)
	}
	if _, err := ParsePeerMessage([]byte{100, 1, 2}); !errors.Is(err, ErrUnknownKind) {
		t.Errorf("peer message: error = %v, expected ErrUnknownKind", err)
	}
}

func TestUnknownStatusIsARefusal(t *testing.T) {
	replyFormat.checkRoundTrip(t, Reply{Op: OpCheck, Status: 100})
}
