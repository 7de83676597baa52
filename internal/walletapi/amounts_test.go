package walletapi_test

import (
	"net/http"
	"testing"
)

func TestMalformedAmountsAreRefusedAndChangeNothing(t *testing.T) {
	h := startTestHost(t)
	h.idempotencyKey = "order"
	token, send := h.tokens["alice"], "POST /wallets/alice/v1/send "
	for _, body := range []string{
		`{"amount": 12.50}`, `{"amount": "12.50"}`, `{"amount": 1e3}`, `{"amount": -5}`, `{"amount": 0}`,
		`{"amount": 99999999999999999999}`, `{"amount": 2, "count": 2}`, `{"amount": 2, "max_amount": 1}`,
		`{"amount": 2, "max_amount": -1}`, `{"max_amount": 2}`, `{"amount": 2, "qr": "yes"}`,
	} {
		h.requireResponse(token, send+body, http.StatusBadRequest, "invalid_request")
	}
	for _, query := range []string{
		"amount=12.50", "amount=12,50", "amount=1e3", "amount=-1", "amount=0", "amount=9007199254740992",
		"amount=2&required_count=2", "all_or_nothing=yes", "all_or_nothing",
	} {
		h.requireResponse(token, "POST /wallets/alice/v1/receive?"+query+" {}",
			http.StatusBadRequest, "invalid_request")
	}
	h.requireResponse(token, "GET /wallets/alice/v1/lookup?idempotency_key=order", http.StatusNotFound, "not_found")
}
