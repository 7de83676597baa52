package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

func readGoldenFile(t testing.TB, name string) []byte {
	t.Helper()
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return bytes.TrimSpace(text)
}

// buildOffer returns an offer whose token for server i is 16 bytes of value i.
func buildOffer(id coin.ID, generation coin.Generation) client.Offer {
	offer := client.Offer{Version: coin.Version{Coin: id, Generation: generation}}
	for server := range byte(fleet.ServerCount) {
		offer.Tokens = append(offer.Tokens, coin.SpendToken(bytes.Repeat([]byte{server}, tokenSize)))
	}
	return offer
}

func TestPaymentMatchesGoldenVector(t *testing.T) {
	golden, offer := readGoldenFile(t, "payment.txt"), buildOffer(258, 3)
	if text := buildPayment(fleet.ID{1}, []client.Offer{offer}).Encode(); !bytes.Equal(text, golden) {
		t.Errorf("text is %s, expected %s", text, golden)
	}
	payment, err := ParsePayment(golden)
	if err != nil {
		t.Fatal(err)
	}
	offers := payment.buildOffers()
	if payment.FleetID() != (fleet.ID{1}) || len(offers) != 1 || offers[0].Version != offer.Version || !slices.Equal(offers[0].Tokens, offer.Tokens) {
		t.Errorf("fleet %x with offers %v, expected fleet 01 with coin 258", payment.FleetID(), offers)
	}
	printed := fmt.Sprintf("%v %x %+v %v", payment, *payment, SendResult{Payment: payment}, Repayment{Payment: payment})
	const printedResult = "{ID:0 Payment:[payment] IsRepeat:false State:0 ChangeDue:0 Unit:{Name: Decimals:0}}"
	if printed != "[payment] [payment] "+printedResult+" {0 0 [payment]}" {
		t.Errorf("payment prints as %q", printed)
	}
}

func TestPaymentWithValuesMatchesGoldenVector(t *testing.T) {
	golden, offers := readGoldenFile(t, "payment-version2.txt"), []client.Offer{buildOffer(1, 3), buildOffer(1<<31, 1)}
	offers[1].Value = 500
	if text := buildPayment(fleet.ID{1}, offers).Encode(); !bytes.Equal(text, golden) {
		t.Errorf("text is %s, expected %s", text, golden)
	}
	payment, err := ParsePayment(golden)
	if err != nil || !reflect.DeepEqual(payment.buildOffers(), offers) || payment.Amount() != 501 {
		t.Errorf("error is %v, expected the offers again, with the amount 501", err)
	}
}

func TestParsePaymentRefusesInvalidCoins(t *testing.T) {
	for name, offers := range map[string][]client.Offer{
		"no coin":         {},
		"repeated coin":   {buildOffer(1, 1), buildOffer(1, 2)},
		"descending":      {buildOffer(2, 1), buildOffer(1, 1)},
		"unminted":        {buildOffer(1, 0)},
		"last generation": {buildOffer(1, 1<<32-1)},
		"missing tokens":  {{Version: coin.Version{Generation: 1}}},
	} {
		if payment, err := ParsePayment(buildPayment(fleet.ID{}, offers).Encode()); payment != nil || !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error %v, expected ErrMalformed", name, err)
		}
	}
}

func TestSizeLimitAdmitsLargestWrappedPayment(t *testing.T) {
	offers := slices.Repeat([]client.Offer{buildOffer(0, 1)}, MaxPaymentCoins+1)
	for index := range offers {
		offers[index].Coin = coin.ID(index)
	}
	wrapped := bytes.Join(slices.Collect(slices.Chunk(buildPayment(fleet.ID{}, offers[1:]).Encode(), 64)), []byte("\r\n"))
	if payment, err := ParsePayment(wrapped); err != nil || payment.CoinCount() != MaxPaymentCoins {
		t.Errorf("error %v, expected a payment of %d coins", err, MaxPaymentCoins)
	}
	if _, err := ParsePayment(buildPayment(fleet.ID{}, offers).Encode()); !errors.Is(err, ErrTooLarge) {
		t.Errorf("one more coin: error %v, expected ErrTooLarge", err)
	}
}

func TestWatchOnlyExportMatchesGoldenVector(t *testing.T) {
	servers, claims, err := parseWatchOnly(readGoldenFile(t, "watch-only.txt"), nil)
	expected := []client.Claim{{Version: coin.Version{Coin: 258, Generation: 3}, Root: coin.Root([]byte("sixteen byte tag"))}}
	if err != nil || !slices.Equal(claims, expected) || servers.Servers[0].Address != "server0.example:7400" {
		t.Errorf("claims %v with error %v, expected %v and the fleet of server0.example", claims, err, expected)
	}
	if _, _, err := parseWatchOnly(readGoldenFile(t, "watch-only.txt"), &fleet.Fleet{}); !errors.Is(err, ErrOtherFleet) {
		t.Errorf("other fleet: error %v, expected ErrOtherFleet", err)
	}
}

// FuzzParseBodies fuzzes the bodies, which the checksum would otherwise shield.
func FuzzParseBodies(f *testing.F) {
	f.Add(buildPayment(fleet.ID{}, []client.Offer{buildOffer(1, 1)}).body)
	f.Add(append(appendVersion(make([]byte, watchOnlyHeaderSize), coin.Version{Generation: 1}), "sixteen byte tag"...))
	f.Fuzz(func(t *testing.T, body []byte) {
		if payment, err := ParsePayment(armor.Encode(paymentKind, body)); err == nil {
			if rebuilt := buildPayment(payment.FleetID(), payment.buildOffers()); !bytes.Equal(rebuilt.body, body) {
				t.Fatal("round trip changed the payment")
			}
		}
		if _, claims, err := parseWatchOnly(armor.Encode(watchOnlyKind, body), &fleet.Fleet{}); err == nil && len(claims)*claimSize > len(body) {
			t.Fatalf("%d claims from %d bytes", len(claims), len(body))
		}
	})
}
