package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"example.com/lodestone/wallet"
)

// The accounts of the host.
const (
	shopAccount     = "shop"
	supplierAccount = "supplier"
	shopPath        = "/wallets/" + shopAccount + "/v1"
)

// shop has one token for each of its parts, so that a break-in at the checkout can spend nothing.
type shop struct{ checkout, backOffice client }

// document is an order, a refund or an invoice. Its number is the idempotency key of its payment.
// A real shop stores it before the first attempt, and so can repeat that after its own crash.
type document struct {
	number, restoreID string
	// amount is in cents.
	amount int
}

func (s *shop) createDocument(ctx context.Context, number string, amount int) (document, error) {
	var gap wallet.Gap
	err := s.checkout.call(ctx, request{method: http.MethodGet, path: shopPath + "/gap"}, &gap)
	return document{number, gap.RestoreID.String(), amount}, err
}

func (d document) buildRequest(path string, body any) request {
	return request{method: http.MethodPost, path: path, key: d.number, restoreID: d.restoreID, body: body}
}

// takeOrder takes exactly the amount of order from payment, or nothing.
// repayment is for the customer: the change or, with an error, a refund. It may be nil.
func (s *shop) takeOrder(ctx context.Context, order document, payment string) (repayment *wallet.Repayment, err error) {
	var result wallet.TransferResult
	path := fmt.Sprintf("%s/receive?amount=%d", shopPath, order.amount)
	err = s.checkout.call(ctx, order.buildRequest(path, map[string]string{"payment": payment}), &result)
	if refused, ok := errors.AsType[*refusal](err); ok && refused.Result != nil {
		err = errors.Join(err, json.Unmarshal(refused.Result, &result))
		return result.Refund, err
	}
	return result.Change, err
}

// payRefund returns a payment for the customer.
func (s *shop) payRefund(ctx context.Context, refund document) (payment string, err error) {
	var result struct{ Payment string }
	body := map[string]int{"amount": refund.amount}
	err = s.backOffice.call(ctx, refund.buildRequest(shopPath+"/send", body), &result)
	return result.Payment, err
}

// paySupplier moves the amount of invoice to the supplier's account.
func (s *shop) paySupplier(ctx context.Context, invoice document) error {
	body := map[string]any{"to": supplierAccount, "amount": invoice.amount}
	return s.backOffice.call(ctx, invoice.buildRequest(shopPath+"/transfer", body), new(wallet.AccountTransfer))
}
