package ticket

import (
	"encoding/hex"
	"fmt"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func (c content) deriveShare() Share {
	return c.newKey().DeriveShare(c.epoch, coin.Version{Coin: c.id, Generation: c.generation})
}

// The vector comes from OpenSSL's SipHash and Python's hmac.
func TestShareMatchesGoldenVector(t *testing.T) {
	share := goldenContent.deriveShare()
	if actual, expected := hex.EncodeToString(share[:]), "f16656498f65985de7951b802d27d48d"; actual != expected {
		t.Errorf("share = %s, expected %s", actual, expected)
	}
}

func TestShareDependsOnKeyEpochCoinAndGeneration(t *testing.T) {
	for name, edit := range map[string]func(*content){
		"key":        func(c *content) { c.keyByte++ },
		"epoch":      func(c *content) { c.epoch += 1 << 63 },
		"coin":       func(c *content) { c.id += 1 << 31 },
		"generation": func(c *content) { c.generation += 1 << 31 },
	} {
		other := goldenContent
		if edit(&other); other.deriveShare() == goldenContent.deriveShare() {
			t.Errorf("another %s gives the same share", name)
		}
	}
}

func TestShareIsNotFormatted(t *testing.T) {
	for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%s", "%d"} {
		if actual, expected := fmt.Sprintf(verb, goldenContent.deriveShare()), fmt.Sprintf(verb, Share{}); actual != expected {
			t.Errorf("%s prints %q, expected the placeholder %q", verb, actual, expected)
		}
	}
}
