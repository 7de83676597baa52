package walletapi

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/lodestone/wallet"
)

func FuzzReadCoins(f *testing.F) {
	for _, seed := range []string{"", "{}", `{"coins":[1,2]}`, `{"coins":[null]}`, `{"coins":[]}`, "\ufeff{\"coins\":null} x"} {
		f.Add([]byte(seed))
	}
	s := newService(Options{})
	f.Fuzz(func(t *testing.T, body []byte) {
		c := &call{service: s, response: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))}
		defer c.releaseMemory()
		ids, err := c.readCoins()
		if err != nil && (!errors.Is(err, wallet.ErrInvalidRequest) || len(err.Error()) > 400) {
			t.Fatalf("error is %q, expected a short ErrInvalidRequest", err)
		}
		if err == nil && len(ids) > 0 && !bytes.ContainsAny(body, "0123456789") {
			t.Fatalf("body %q has no number but selects coins %v", body, ids)
		}
	})
}
