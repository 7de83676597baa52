package wallet

import (
	"context"
	"errors"
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
)

// ErrWrongAmount means that a payment does not have the required amount. The call changed nothing.
var ErrWrongAmount = errors.New("wrong amount")

// CheckAmount returns an error that wraps [ErrWrongAmount] unless p is worth exactly
// requiredCount, or requiredCount is 0. A negative one is [ErrInvalidRequest].
func (p *Payment) CheckAmount(requiredCount int) error {
	if requiredCount < 0 {
		return fmt.Errorf("%w: the required count is %d, expected at least 1", ErrInvalidRequest, requiredCount)
	} else if requiredCount != 0 && requiredCount != p.Amount() {
		name := "coin count"
		if len(p.values) > 0 {
			name = "value in smallest units"
		}
		return fmt.Errorf("%w: the payment's %s is %d, expected %d; no coin was taken", ErrWrongAmount, name,
			p.Amount(), requiredCount)
	}
	return nil
}

// PaymentPreview is a result of [Wallet.PreviewPayment]. Its counts are values, and add up to Amount.
type PaymentPreview struct {
	// Amount is the payment's, as the fleet's ranges confirm it. CoinCount is its earlier name.
	Amount    int `json:"amount"`
	CoinCount int `json:"coin_count"`
	// Unit is the fleet's, or zero.
	Unit fleet.Unit `json:"unit,omitzero"`
	// Claimable counts the coins that a quorum shows unspent, with the payment's spend tokens.
	Claimable int `json:"claimable"`
	// AlreadyReceived counts the coins that this wallet credited earlier.
	AlreadyReceived int `json:"already_received"`
	// Pending counts the coins whose transfer someone, perhaps this wallet, has started.
	Pending int `json:"pending"`
	// Taken counts the coins that have a new owner.
	Taken int `json:"taken"`
	// Invalid counts the coins whose spend tokens match no record.
	Invalid int `json:"invalid"`
	// NoQuorum counts the coins about which too few servers answered.
	NoQuorum int `json:"no_quorum"`
	cause    string
}

// Err returns nil if every coin is claimable. Otherwise it wraps the first that applies
// of [ErrSpent], [ErrUnknownCoin], [ErrAlreadyReceived], [ErrNoQuorum] and [ErrPending].
func (p PaymentPreview) Err() error {
	for _, item := range []struct {
		count       int
		cause       error
		description string
	}{
		{p.Taken, ErrSpent, "have a new owner"},
		{p.Invalid, ErrUnknownCoin, "have spend tokens that match no record"},
		{p.AlreadyReceived, ErrAlreadyReceived, "were credited earlier and are not new money"},
		{p.NoQuorum, ErrNoQuorum, "are unconfirmed" + formatCause(p.cause) + "; try again later"},
		{p.Pending, ErrPending, "have a transfer in progress"},
	} {
		if item.count > 0 {
			return fmt.Errorf("%w: %s %s", item.cause, describePart(p.Unit, item.count, p.Amount), item.description)
		}
	}
	return nil
}

// PreviewPayment asks the servers whether payment could be received now. It changes
// nothing and reveals no spend token. It reserves nothing either: the payer can still
// cancel, so only [Wallet.Receive] pays. The errors to expect are [ErrOtherFleet],
// [ErrMalformed] for a false value, and [ErrNoQuorum] or [ErrUnknownCoin] for a coin in no known value range.
func (w *Wallet) PreviewPayment(ctx context.Context, payment *Payment) (PaymentPreview, error) {
	if payment == nil || payment.body == nil {
		return PaymentPreview{}, fmt.Errorf("preview: %w: no payment", ErrInvalidRequest)
	}
	if err := checkFleetID("the payment", payment.FleetID(), w.Fleet().ID); err != nil {
		return PaymentPreview{}, fmt.Errorf("preview: %w", err)
	}
	offers := payment.buildOffers()
	if err := w.verifyValues(ctx, offers); err != nil {
		return PaymentPreview{}, fmt.Errorf("preview: %w", err)
	}
	credits, err := w.operations.FindCredits(offers)
	if err != nil {
		return PaymentPreview{}, fmt.Errorf("preview: %w", err)
	}
	diagnosis := w.startDiagnosis(ctx, len(offers))
	defer diagnosis.finish(false)
	statuses, err := watchClaims(ctx, w.client, buildClaims(offers))
	if err != nil {
		return PaymentPreview{}, fmt.Errorf("preview: %w", err)
	}
	preview := PaymentPreview{Amount: payment.Amount(), CoinCount: payment.Amount(), Unit: w.Fleet().GetUnit()}
	counts := [...]*int{
		client.HealthHealthy: &preview.Claimable, client.HealthFractured: &preview.Claimable, client.HealthPending: &preview.Pending,
		client.HealthSpent: &preview.Taken, client.HealthUnknownCoin: &preview.Invalid, client.HealthNoQuorum: &preview.NoQuorum,
	}
	for index, status := range statuses {
		amount := offers[index].Value.GetAmount() // Both ascend by coin.
		_, isCredited := credits[status.Version]
		if holding, isHeld := w.client.GetHolding(status.Coin); isCredited || isHeld && holding.Version == status.Next() {
			preview.AlreadyReceived += amount
		} else {
			*counts[status.Health] += amount
		}
	}
	preview.cause = diagnosis.finish(preview.NoQuorum > 0)
	return preview, nil
}
