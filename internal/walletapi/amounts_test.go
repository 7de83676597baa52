package walletapi_test

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/protocol/coin"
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

func TestReceiveWithAnAmountAdmitsEveryPaymentThatFitsTheMemoryLimit(t *testing.T) {
	const coinCount = 200 // The limit admits about 240.
	h := createTestHost(t)
	h.options.UpdateMemoryLimit, h.idempotencyKey = func() int64 { return 17 << 20 }, "order"
	h.start()
	servers, err := fleet.Load(h.directory + "/fleet.toml")
	requireNoError(t, err)
	body := servers.ID[:]
	for id := range uint32(coinCount) {
		body = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(body, 1000+id), 1)
		body = append(body, make([]byte, fleet.ServerCount*len(coin.SpendToken{}))...)
	}
	request := `POST /wallets/alice/v1/receive?amount=200&timeout_ms=1 {"payment":"` +
		string(bytes.TrimSpace(armor.Encode("payment", body))) + `"}`
	h.requireResponse(h.tokens["alice"], request, http.StatusServiceUnavailable, `"pending":200`)
}
