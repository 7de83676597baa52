package armor_test

import (
	"bytes"
	"errors"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"example.com/lodestone/internal/armor"
)

const (
	sampleBody = "the body of a sample"
	sampleText = "lodestone-payment-1:AAAAFHRoZSBib2R5IG9mIGEgc2FtcGxl382TdUIXEE0"
)

func TestEncodeMatchesGoldenVector(t *testing.T) {
	if text := string(armor.Encode("payment", []byte(sampleBody))); text != sampleText {
		t.Errorf("text is %s, expected %s", text, sampleText)
	}
}

func TestDecodeIgnoresPasteArtifacts(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleText + "\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":             sampleText,
		"byte order mark":   "\uFEFF" + sampleText,
		"UTF-16":            utf16Text,
		"surrounding space": " \t\u00a0\n" + sampleText + " \r\n\r\n",
		"wrapped with CRLF": regexp.MustCompile(`.{7}`).ReplaceAllString(sampleText, "$0\r\n  "),
		"greeting":          "Hi,\n\nhere is lodestone-payment.txt: " + sampleText + "\nThanks\n-- \nAccounts",
		"code fence":        "```text\n" + sampleText + "\n```\n",
		"quoted twice":      regexp.MustCompile(`.{1,30}`).ReplaceAllString(sampleText, "> > $0\r\n"),
		"quoted-printable":  regexp.MustCompile(`.{30}`).ReplaceAllString(sampleText, "$0=\r\n"),
		"heading of send":   "Payment 3 of 1 coin:\n" + sampleText + "\n",
		"JSON of send":      `{"id":3,"coin_count":1,"payment":"` + sampleText + `"}`,
		"reply with a copy": sampleText + "\n\nYou wrote:\n> " + sampleText,
		"another kind":      string(armor.Encode("backup", nil)) + "\n" + sampleText,
		"invisible breaks":  regexp.MustCompile(`.{9}`).ReplaceAllString(sampleText, "$0\u200b\u00ad"),
	} {
		if body, err := armor.Decode("payment", []byte(text)); err != nil || string(body) != sampleBody {
			t.Errorf("%s: body %q with error %v, expected %q", name, body, err, sampleBody)
		}
	}
}

func requireError(t *testing.T, text string, expectedError error, expectedPattern string) {
	t.Helper()
	_, err := armor.Decode("payment", []byte(text))
	if !errors.Is(err, expectedError) || !regexp.MustCompile(expectedPattern).MatchString(err.Error()) {
		t.Fatalf("%.80q: error %v, expected %v with %q", text, err, expectedError, expectedPattern)
	}
	if strings.Contains(err.Error(), sampleText[26:34]) {
		t.Fatalf("error %q quotes the body", err)
	}
}

func TestDecodeNamesEveryTruncation(t *testing.T) {
	for size := 1; size < len(sampleText); size++ {
		requireError(t, sampleText[:size], armor.ErrMalformed, "truncated")
		requireError(t, sampleText[size:], armor.ErrMalformed, "truncated")
	}
}

func TestDecodeRefusesEveryAlteredCharacter(t *testing.T) {
	prefixSize := strings.IndexByte(sampleText, ':') + 1
	const lengthFieldSize = 6
	for index := prefixSize; index < len(sampleText); index++ {
		expectedPattern := "altered"
		if index < prefixSize+lengthFieldSize {
			expectedPattern = "altered|truncated"
		}
		for _, replacement := range []string{"A", "b", "_", "!", "é"} {
			if altered := sampleText[:index] + replacement + sampleText[index+1:]; altered != sampleText {
				requireError(t, altered, armor.ErrMalformed, expectedPattern)
			}
		}
	}
}

func TestDecodeNamesOtherCauses(t *testing.T) {
	requireError(t, " \n", armor.ErrMalformed, "empty")
	requireError(t, string(armor.Encode("backup", []byte(sampleBody))), armor.ErrMalformed, "is a backup, expected a payment")
	requireError(t, strings.Replace(string(armor.Encode("backup", nil)), "backup", "payment", 1), armor.ErrMalformed, "checksum")
	requireError(t, strings.Replace(sampleText, "-1:", "-2:", 1), armor.ErrMalformed, "version is 2")
	requireError(t, sampleText+"\n"+string(armor.Encode("payment", []byte("another body"))), armor.ErrMalformed, "more than one payment")
	requireError(t, sampleText[:len(sampleText)-3]+"\nThanks", armor.ErrMalformed, "truncated and followed by other text")
	requireError(t, "```\n"+sampleText[:40]+"\n```", armor.ErrMalformed, "truncated at character 21")
	requireError(t, sampleText+strings.Repeat(" ", armor.MaxTextSize), armor.ErrTooLarge, "more than 67108864 bytes")
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(sampleText))
	f.Add([]byte("\xff\xfel\x00"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := armor.Decode("payment", text); err != nil && !errors.Is(err, armor.ErrMalformed) {
			t.Fatalf("error %v, expected ErrMalformed", err)
		}
		if body, err := armor.Decode("payment", armor.Encode("payment", text)); err != nil || !bytes.Equal(body, text) {
			t.Fatalf("round trip gave %x with error %v", body, err)
		}
	})
}

func TestDecodeTellsADamagedCopyFromAnotherDamagedString(t *testing.T) {
	body := bytes.Repeat([]byte("first "), 50)
	text, other := string(armor.Encode("payment", body)), string(armor.Encode("payment", bytes.ToUpper(body)))
	for name, extra := range map[string]string{
		"start in a subject": text[:60] + "...",
		"truncated copy":     text[:200],
		"altered copy":       text[:100] + "!" + text[101:],
		"copy with markup":   regexp.MustCompile(`.{30}`).ReplaceAllString(text, "$0<wbr>"),
		"prefix in prose":    "lodestone-payment-1: " + strings.Repeat("into your wallet ", 9),
		"bare prefix":        "lodestone-payment-1:",
	} {
		for _, mail := range []string{extra + "\n" + text, text + "\n" + extra} {
			if decoded, err := armor.Decode("payment", []byte(mail)); err != nil || !bytes.Equal(decoded, body) {
				t.Errorf("%s: %d bytes with error %v, expected the intact payment", name, len(decoded), err)
			}
		}
	}
	requireError(t, text+"\n"+other[:200], armor.ErrMalformed, "a damaged one that may be another")
	requireError(t, other[:200]+"\n"+text, armor.ErrMalformed, "a damaged one that may be another")
	requireError(t, text[:60]+"...\n"+text[:200], armor.ErrMalformed, "truncated: 180 characters")
}

func TestDecodeVersionedIgnoresOnlyAFragmentOfAnotherVersion(t *testing.T) {
	body := bytes.Repeat([]byte("body "), 50)
	for version := 1; version <= 2; version++ {
		text := string(armor.EncodeVersion("payment", version, body))
		other := string(armor.EncodeVersion("payment", 3-version, body))
		decoded, decodedVersion, err := armor.DecodeVersioned("payment", 2, []byte(other[:20]+" follows.\n"+text))
		if err != nil || decodedVersion != version || !bytes.Equal(decoded, body) {
			t.Errorf("version %d with error %v, expected the payment of version %d", decodedVersion, err, version)
		}
		for _, second := range []string{other, other[:200]} {
			_, _, err := armor.DecodeVersioned("payment", 2, []byte(text+"\n"+second))
			if !errors.Is(err, armor.ErrMalformed) {
				t.Errorf("a second string of %d characters gives error %v, expected ErrMalformed", len(second), err)
			}
		}
	}
}
