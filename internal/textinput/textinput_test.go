package textinput_test

import (
	"strings"
	"testing"

	"example.com/lodestone/internal/textinput"
)

func TestDecodeAndReadGiveUTF8(t *testing.T) {
	for input, expected := range map[string]string{
		"": "", "a": "a", "aé": "aé", "\xef\xbb\xbfaé": "aé", "\xff\xfea\x00\xe9\x00": "aé", "\xfe\xff\x00a\x00\xe9": "aé",
		"\xff\xfea\x00b": "a\uFFFD",
		"a\xe9":          "a\xe9", // A passphrase in another encoding keeps its bytes.
	} {
		read, err := textinput.Read(strings.NewReader(input), len(expected))
		if decoded := textinput.Decode([]byte(input)); string(decoded) != expected || string(read) != expected || err != nil {
			t.Errorf("%q: Decode gives %q, and Read %q with error %v; expected %q", input, decoded, read, err, expected)
		}
	}
}

func TestReadStopsOneByteAfterTheLimit(t *testing.T) {
	if text, err := textinput.Read(strings.NewReader("abcdef"), 3); string(text) != "abcd" || err != nil {
		t.Errorf("text is %q with error %v, expected abcd", text, err)
	}
}
