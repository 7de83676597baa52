package coin

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

var testVersion = Version{Coin: 48211, Generation: 7}

func newTestSeed() *Seed {
	var seed Seed
	for index := range seed {
		seed[index] = byte(index)
	}
	return &seed
}

// Stored coins depend on these values. They come from a second implementation.
func TestDerivationMatchesGoldenVectors(t *testing.T) {
	seed := newTestSeed()
	number := seed.DeriveNumber(testVersion, 24)
	token, requestKey, replyKey := number.DeriveToken(), number.DeriveRequestKey(), number.DeriveReplyKey()
	tag := ComputeRoot(testVersion, seed.DeriveTokens(testVersion, MaxServers))
	for name, vector := range map[string]struct {
		actual   []byte
		expected string
	}{
		"authenticity number": {number[:], "3b76405f11dc1fe4f8e81f01b11915a9"},
		"spend token":         {token[:], "21a00cc63dff0b1ddc38fc2d75f00e91"},
		"request key":         {requestKey[:], "6a25789794db466d814da4b3b351afa43b7310b8b067a06c2f2909c4c90aae9b"},
		"reply key":           {replyKey[:], "9c14649a3e470fc4d65f7aba1f6f73c84aeea531a24f90862f386bda442c5d88"},
		"tag":                 {tag[:], "32a6d1d1cfdb08d5b2a5365adc4be8f5"},
		"mint message": {BuildMintMessage(FleetID{1}, 0x0302, Root{4}), hex.EncodeToString([]byte("lodestone mint v1")) +
			"01000000000000000000000000000000" + "02030000" + "04000000000000000000000000000000"},
	} {
		if actual := hex.EncodeToString(vector.actual); actual != vector.expected {
			t.Errorf("%s = %s, expected %s", name, actual, vector.expected)
		}
	}
}

func TestNumberDependsOnEveryInput(t *testing.T) {
	seed := newTestSeed()
	numbers := []AuthenticityNumber{
		seed.DeriveNumber(testVersion, 0),
		seed.DeriveNumber(testVersion, 1),
		seed.DeriveNumber(testVersion.Next(), 0),
		seed.DeriveNumber(Version{Coin: testVersion.Coin + 1<<24, Generation: testVersion.Generation}, 0),
	}
	for index := range seed {
		changed := *seed
		changed[index] ^= 1
		numbers = append(numbers, changed.DeriveNumber(testVersion, 0))
	}
	for first := range numbers {
		for second := range numbers {
			if actual := numbers[first].Equal(numbers[second]); actual != (first == second) {
				t.Errorf("numbers[%d].Equal(numbers[%d]) = %t", first, second, actual)
			}
		}
	}
}

func TestSecretsAreRedactedWhenFormatted(t *testing.T) {
	seed, number, token := Seed{0xab}, AuthenticityNumber{0xab}, SpendToken{0xab}
	values := []any{seed, &seed, number, &number, token, []SpendToken{token}, struct{ Value AuthenticityNumber }{number}}
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%q", "%x", "%d"} {
		for _, value := range values {
			text := fmt.Sprintf(verb, value)
			if !strings.Contains(text, "[redacted]") || strings.Contains(text, "ab") || strings.Contains(text, "171") {
				t.Errorf("%s of a %T = %q, expected only a placeholder", verb, value, text)
			}
		}
	}
}
