package walletapi_test

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/internal/walletapi"
)

func (h *testHost) issueScopedToken(scopes string) string {
	h.t.Helper()
	var issued struct{ Token string }
	request := `POST /v1/wallets/alice/token {"scopes":[` + scopes + "]}"
	requireNoError(h.t, json.Unmarshal([]byte(h.requireResponse(administratorToken, request, http.StatusOK, scopes)),
		&issued))
	return issued.Token
}

// listOpenRoutes returns the routes under prefix that token opens, except for the probes, which need none.
// An unknown query parameter ends each request after the check of its token.
func (h *testHost) listOpenRoutes(token, prefix string) (routes []string) {
	for _, operation := range walletapi.ListOperations() {
		fields := strings.Fields(operation)
		path := strings.NewReplacer("{id}", "1", "{wallet}", "alice").Replace(fields[1])
		status, _, err := h.sendRequest(token, fields[0]+" "+prefix+path+"?unknown=1")
		requireNoError(h.t, err)
		if status == http.StatusBadRequest && !strings.HasSuffix(path, "z") {
			routes = append(routes, strings.TrimPrefix(fields[1], "/v1"))
		}
	}
	return routes
}

func TestEachScopeOpensExactlyItsRoutes(t *testing.T) {
	h := createTestHost(t)
	h.files.ReadToken, h.files.ReceiveToken, h.files.SendToken = h.directory+"/read", h.directory+"/receive",
		h.directory+"/send"
	h.start()
	shared := []string{"/gap", "/openapi.yaml"}
	for scope, expected := range map[string][]string{
		"read":    {"/balance", "/coins", "/history", "/history/{id}", "/lookup", "/events", "/check", "/repair"},
		"receive": {"/preview", "/receive"},
		"send":    {"/send", "/payments/{id}", "/transfer", "/cancel", "/rotate", "/gap/acknowledge"},
	} {
		own, daemon := h.issueScopedToken(`"`+scope+`"`), strings.TrimSpace(string(readFile(t, h.directory+"/"+scope)))
		requireSameElements(t, h.listOpenRoutes(own, "/wallets/alice"), slices.Concat(expected, shared))
		requireSameElements(t, h.listOpenRoutes(daemon, "/wallets/bob"), slices.Concat(expected, shared))
		for _, prefix := range []string{"", "/wallets/bob", "/closed-accounts/alice", "/wallets/scoped%2Falice%2F1"} {
			requireSameElements(t, h.listOpenRoutes(own, prefix), nil)
		}
		requireSameElements(t, h.listOpenRoutes(daemon, "/closed-accounts/alice"), nil)
		hostRoutes := []string{"/openapi.yaml"}
		if scope == "read" {
			hostRoutes = append(hostRoutes, "/event-log", "/wallets", "/host/balance", "/host/gap")
		}
		requireSameElements(t, h.listOpenRoutes(daemon, ""), hostRoutes)
	}
	// The token of an earlier release has outlasted the scoped ones, and has all rights.
	requireSameElements(t, h.listOpenRoutes(h.tokens["alice"], "/wallets/alice"),
		h.listOpenRoutes(administratorToken, "/wallets/alice"))
}

func TestScopedTokenCannotWidenItselfAndEndsWithItsReplacement(t *testing.T) {
	h := startTestHost(t)
	h.idempotencyKey = "order"
	const send, balance = `POST /wallets/alice/v1/send {"count":1}`, "GET /wallets/alice/v1/balance"
	checkout, reader := h.issueScopedToken(`"read","receive"`), h.issueScopedToken(`"read"`)
	h.requireResponse(checkout, send, http.StatusForbidden, "the token has read and receive, expected send")
	secret := strings.TrimPrefix(checkout, "read.receive.")
	for _, forged := range []string{secret, "send." + secret, "read.receive.send." + secret, "receive.read." + secret} {
		h.requireResponse(forged, send, http.StatusUnauthorized, "unauthorized")
	}
	for _, scopes := range []string{"null", "[]", "[null]", `["write"]`, `["read",""]`} {
		h.requireResponse(administratorToken, `POST /v1/wallets/alice/token {"scopes":`+scopes+"}",
			http.StatusBadRequest, "scopes")
	}
	h.stop()
	older := readFile(t, h.directory+"/tokens.db")
	h.start()
	h.requireResponse(checkout, balance, http.StatusOK, `"owned":8`)
	h.issueScopedToken(`"read","receive"`)
	h.requireResponse(checkout, balance, http.StatusUnauthorized, "unauthorized")
	h.stop()
	requireNoError(t, os.WriteFile(h.directory+"/tokens.db", older, 0o600))
	h.start()
	h.requireResponse(checkout, balance, http.StatusUnauthorized, "unauthorized")
	h.requireResponse(reader, balance, http.StatusOK, `"owned":8`)
}

func TestNothingThatReadShowsContainsAPayment(t *testing.T) {
	h := startTestHost(t)
	h.idempotencyKey = "order"
	var sent struct {
		ID      json.Number
		Payment string
	}
	body := h.requireResponse(h.tokens["alice"], `POST /wallets/alice/v1/send {"count":1}`, http.StatusOK, "payment")
	requireNoError(t, json.Unmarshal([]byte(body), &sent))
	reader := h.issueScopedToken(`"read"`)
	shown := h.requireResponse(administratorToken, "GET /v1/event-log", http.StatusOK, `"idempotency_key":"order"`)
	for _, path := range []string{"history", "history/" + sent.ID.String(), "lookup?idempotency_key=order", "coins"} {
		shown += h.requireResponse(reader, "GET /wallets/alice/v1/"+path, http.StatusOK, `"id"`)
	}
	if strings.Contains(shown, "lodestone-payment") || strings.Contains(shown, sent.Payment[100:120]) {
		t.Errorf("the responses contain a payment: %s", shown)
	}
	h.requireResponse(reader, "GET /wallets/alice/v1/payments/"+sent.ID.String(), http.StatusForbidden,
		"insufficient_scope")
}
