package ticket

import (
	"fmt"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

var (
	boxContext       = BoxContext{Issuer: 1, Target: 2, Epoch: 3, Process: 4, Expiry: 5, Claims: Digest{6}}
	boxMAC, boxShare = MAC{9, 7: 10}, Share{11, 15: 12}
)

func buildNumbers(firstBytes ...byte) (numbers Numbers) {
	for _, firstByte := range firstBytes {
		numbers = numbers.Add(coin.AuthenticityNumber{firstByte})
	}
	return numbers
}

// The vector was computed with Python's hashlib.
func TestBoxMatchesItsVector(t *testing.T) {
	const expected = "5163f29c5ecf43fcdc5dd220d1307b4a91a42ec17a0bde567750c03a"
	box := boxContext.SealBox(buildNumbers(7, 8), boxMAC, boxShare)
	if actual := fmt.Sprintf("%x", box); actual != expected {
		t.Errorf("box = %s, expected %s", actual, expected)
	}
	if mac, share, isValid := boxContext.OpenBox(buildNumbers(7, 8), box); !isValid || mac != boxMAC || share != boxShare {
		t.Error("OpenBox did not return the sealed MAC and share")
	}
}

// A key that ignored one input would encrypt two contents, and reveal their difference.
func TestBoxKeyCoversEveryInput(t *testing.T) {
	box := boxContext.SealBox(buildNumbers(7, 8), boxMAC, boxShare)
	for name, edit := range map[string]func(*BoxContext, *Numbers){
		"issuer":       func(c *BoxContext, _ *Numbers) { c.Issuer++ },
		"target":       func(c *BoxContext, _ *Numbers) { c.Target++ },
		"epoch":        func(c *BoxContext, _ *Numbers) { c.Epoch ^= 1 << 63 },
		"process":      func(c *BoxContext, _ *Numbers) { c.Process ^= 1 << 31 },
		"expiry":       func(c *BoxContext, _ *Numbers) { c.Expiry ^= 1 << 31 },
		"claims":       func(c *BoxContext, _ *Numbers) { c.Claims[31]++ },
		"first AN":     func(_ *BoxContext, numbers *Numbers) { *numbers = buildNumbers(1, 8) },
		"last AN":      func(_ *BoxContext, numbers *Numbers) { *numbers = buildNumbers(7, 1) },
		"order of ANs": func(_ *BoxContext, numbers *Numbers) { *numbers = buildNumbers(8, 7) },
	} {
		context, numbers := boxContext, buildNumbers(7, 8)
		edit(&context, &numbers)
		if mac, share, isValid := context.OpenBox(numbers, box); isValid || mac == boxMAC || share == boxShare {
			t.Errorf("the box opens with another %s", name)
		}
	}
}

func TestNumbersPrintAPlaceholder(t *testing.T) {
	for _, verb := range []string{"%v", "%#v", "%x", "%s", "%d"} {
		if fmt.Sprintf(verb, buildNumbers(7)) != fmt.Sprintf(verb, buildNumbers(8)) {
			t.Errorf("the output of verb %s depends on the AN", verb)
		}
	}
}
