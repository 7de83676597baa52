package wallet

import (
	"encoding/binary"
	"fmt"
	"io"
	"unsafe"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// Limits of a payment.
const (
	// MaxPaymentCoins is the most coins in one payment or one mint. Its text has 54.4 million characters.
	MaxPaymentCoins = 100_000
	// MaxTextSize is the largest payment, backup or watch-only export in bytes, white space included.
	MaxTextSize = armor.MaxTextSize
)

const (
	paymentKind     = "payment"
	fleetIDSize     = len(fleet.ID{})
	versionSize     = 8
	tokenSize       = len(coin.SpendToken{})
	paymentCoinSize = versionSize + fleet.ServerCount*tokenSize
)

// Payment holds the spend tokens of some coins. Whoever has it can take them,
// so its text is a secret until the payee has received it.
type Payment struct {
	// body is the fleet ID, then each coin's version and tokens, ascending by coin.
	body []byte
}

// ParsePayment decodes the result of [Payment.Encode]. Wrapped lines, UTF-16, mail
// quoting and surrounding text do not change the result. An error wraps
// [ErrMalformed] or [ErrTooLarge] and names the cause.
func ParsePayment(text []byte) (*Payment, error) {
	body, err := armor.Decode(paymentKind, text)
	if err != nil {
		return nil, err
	}
	if len(body) <= fleetIDSize || (len(body)-fleetIDSize)%paymentCoinSize != 0 {
		return nil, fmt.Errorf("%w: the payment has %d bytes, expected %d plus a multiple of %d", ErrMalformed, len(body), fleetIDSize, paymentCoinSize)
	}
	payment := &Payment{body}
	if err := checkCoinCount(payment.CoinCount()); err != nil {
		return nil, err
	}
	if err := checkVersions(paymentKind, payment.CoinCount(), payment.getVersion); err != nil {
		return nil, err
	}
	return payment, nil
}

func checkCoinCount(count int) error {
	if count < 1 {
		return fmt.Errorf("%w: count is %d, expected at least 1", ErrInvalidRequest, count)
	}
	if count > MaxPaymentCoins {
		return fmt.Errorf("%w: %d coins, expected at most %d at a time", ErrTooLarge, count, MaxPaymentCoins)
	}
	return nil
}

func checkVersions(kind string, count int, getVersion func(index int) coin.Version) error {
	for index := range count {
		version := getVersion(index)
		if version.Generation == 0 || version.Next().Generation == 0 || index > 0 && version.Coin <= getVersion(index-1).Coin {
			return fmt.Errorf("%w: coin %d of the %s is repeated, out of order, or has generation %d", ErrMalformed, version.Coin, kind, version.Generation)
		}
	}
	return nil
}

// buildPayment returns the payment of offers, which are ascending by coin.
func buildPayment(fleetID fleet.ID, offers []client.Offer) *Payment {
	body := append(make([]byte, 0, fleetIDSize+len(offers)*paymentCoinSize), fleetID[:]...)
	for _, offer := range offers {
		body = appendVersion(body, offer.Version)
		for index := range offer.Tokens {
			body = append(body, offer.Tokens[index][:]...)
		}
	}
	return &Payment{body}
}

func appendVersion(buffer []byte, version coin.Version) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(version.Coin)), uint32(version.Generation))
}

func parseVersion(data []byte) coin.Version {
	return coin.Version{Coin: coin.ID(binary.BigEndian.Uint32(data)), Generation: coin.Generation(binary.BigEndian.Uint32(data[4:]))}
}

// Encode returns p as one line of ASCII without a line end.
func (p *Payment) Encode() []byte { return armor.Encode(paymentKind, p.body) }

// FleetID returns the fleet that p's coins belong to.
func (p *Payment) FleetID() fleet.ID { return fleet.ID(p.body) }

// CoinCount returns the value of p. Only [Wallet.Receive] shows whether the coins are unspent.
func (p *Payment) CoinCount() int { return (len(p.body) - fleetIDSize) / paymentCoinSize }

// Format prints a placeholder for every verb, so that the tokens cannot reach a log.
func (Payment) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "[payment]") }

func (p *Payment) getVersion(index int) coin.Version {
	return parseVersion(p.body[fleetIDSize+index*paymentCoinSize:])
}

// buildOffers returns offers whose tokens share the memory of p, which never changes.
func (p *Payment) buildOffers() []client.Offer {
	offers := make([]client.Offer, p.CoinCount())
	for index := range offers {
		tokens := p.body[fleetIDSize+index*paymentCoinSize+versionSize:][:fleet.ServerCount*tokenSize]
		offers[index] = client.Offer{Version: p.getVersion(index), Tokens: unsafe.Slice((*coin.SpendToken)(tokens), fleet.ServerCount)}
	}
	return offers
}
