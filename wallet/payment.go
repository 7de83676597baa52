package wallet

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"unsafe"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// Limits of a payment.
const (
	// MaxPaymentCoins is the most coins in one payment or one mint. Its text has up to 55 million characters.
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
	// valuedPaymentVersion is the format version of a payment with a coin that is worth more than 1.
	valuedPaymentVersion = 2
	valueSize            = 4
)

// Payment holds the spend tokens of some coins. Whoever has it can take them,
// so its text is a secret until the payee has received it.
type Payment struct {
	// body is the fleet ID, then each coin's version and tokens, ascending by coin, and then values.
	body []byte
	// values has the stated value of each coin, or is empty if all are 1.
	values []byte
}

// ParsePayment decodes the result of [Payment.Encode]. Wrapped lines, UTF-16, mail
// quoting and surrounding text do not change the result. An error wraps
// [ErrMalformed] or [ErrTooLarge] and names the cause.
func ParsePayment(text []byte) (*Payment, error) {
	body, version, err := armor.DecodeVersioned(paymentKind, valuedPaymentVersion, text)
	if err != nil {
		return nil, err
	}
	coinSize := paymentCoinSize
	if version == valuedPaymentVersion {
		coinSize += valueSize
	}
	if len(body) <= fleetIDSize || (len(body)-fleetIDSize)%coinSize != 0 {
		return nil, fmt.Errorf("%w: the payment has %d bytes, expected %d plus a multiple of %d", ErrMalformed,
			len(body), fleetIDSize, coinSize)
	}
	count := (len(body) - fleetIDSize) / coinSize
	payment := &Payment{body, body[fleetIDSize+count*paymentCoinSize:]}
	err = cmp.Or(checkCoinCount(count), checkVersions(paymentKind, count, payment.getVersion), payment.checkValues())
	if err != nil {
		return nil, err
	}
	return payment, nil
}

// checkValues returns an error unless p states values that coins can have, in its only encoding.
func (p *Payment) checkValues() error {
	var amount int64
	for field := range slices.Chunk(p.values, valueSize) {
		value := binary.BigEndian.Uint32(field)
		if value > coin.MaxValue || !coin.IsDenomination(int(value)) {
			return fmt.Errorf("%w: the payment states the value %d, which no coin has", ErrMalformed, value)
		}
		amount += int64(value)
	}
	switch {
	case amount == int64(p.Len()):
		return fmt.Errorf("%w: the payment has format version %d, but every value is 1", ErrMalformed,
			valuedPaymentVersion)
	case amount > MaxAmount:
		return fmt.Errorf("%w: the payment's amount is %d, expected at most %d", ErrTooLarge, amount, MaxAmount)
	default:
		return nil
	}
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
	body := append(make([]byte, 0, fleetIDSize+len(offers)*(paymentCoinSize+valueSize)), fleetID[:]...)
	for _, offer := range offers {
		body = appendVersion(body, offer.Version)
		for index := range offer.Tokens {
			body = append(body, offer.Tokens[index][:]...)
		}
	}
	coinsEnd := len(body)
	if slices.ContainsFunc(offers, func(offer client.Offer) bool { return offer.Value != 0 }) {
		for _, offer := range offers {
			body = binary.BigEndian.AppendUint32(body, uint32(offer.Value.GetAmount()))
		}
	}
	return &Payment{body, body[coinsEnd:]}
}

func appendVersion(buffer []byte, version coin.Version) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(version.Coin)), uint32(version.Generation))
}

func parseVersion(data []byte) coin.Version {
	return coin.Version{Coin: coin.ID(binary.BigEndian.Uint32(data)), Generation: coin.Generation(binary.BigEndian.Uint32(data[4:]))}
}

// Encode returns p as one line of ASCII without a line end.
func (p *Payment) Encode() []byte {
	if len(p.values) > 0 {
		return armor.EncodeVersion(paymentKind, valuedPaymentVersion, p.body)
	}
	return armor.Encode(paymentKind, p.body)
}

// FleetID returns the fleet that p's coins belong to.
func (p *Payment) FleetID() fleet.ID { return fleet.ID(p.body) }

// Len returns the number of coins of p.
func (p *Payment) Len() int { return (len(p.body) - len(p.values) - fleetIDSize) / paymentCoinSize }

// Amount returns the value that p states. [Wallet.PreviewPayment] and [Wallet.Receive] refuse a payment that states
// another value than the fleet's, and only Receive shows whether the coins are unspent.
func (p *Payment) Amount() int {
	amount := p.Len()
	for index := range len(p.values) / valueSize {
		amount = addAmounts(amount, p.getValue(index).GetAmount()-1)
	}
	return amount
}

// CoinCount is the earlier name of [Payment.Amount].
func (p *Payment) CoinCount() int { return p.Amount() }

func (p *Payment) getValue(index int) coin.Value {
	if len(p.values) == 0 {
		return 0
	}
	return coin.NewValue(int(binary.BigEndian.Uint32(p.values[index*valueSize:])))
}

// Format prints a placeholder for every verb, so that the tokens cannot reach a log.
func (Payment) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "[payment]") }

func (p *Payment) getVersion(index int) coin.Version {
	return parseVersion(p.body[fleetIDSize+index*paymentCoinSize:])
}

// buildOffers returns offers whose tokens share the memory of p, which never changes.
func (p *Payment) buildOffers() []client.Offer {
	offers := make([]client.Offer, p.Len())
	for index := range offers {
		tokens := p.body[fleetIDSize+index*paymentCoinSize+versionSize:][:fleet.ServerCount*tokenSize]
		offers[index] = client.Offer{
			Version: p.getVersion(index), Value: p.getValue(index),
			Tokens: unsafe.Slice((*coin.SpendToken)(tokens), fleet.ServerCount),
		}
	}
	return offers
}
