package walletapi

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestPaymentOfAnotherTypeIsReportedAsNotAString(t *testing.T) {
	for _, body := range []string{`{"payment":1}`, `{"payment":true}`, `{"payment":[]}`, `{"payment":{}}`} {
		c := &call{service: newService(Options{}), response: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))}
		if _, err := c.parsePayment(); !errors.Is(err, wallet.ErrInvalidRequest) || !strings.Contains(err.Error(), "expected a value of type string") {
			t.Errorf("error of %s is %v, expected wallet.ErrInvalidRequest that asks for a string", body, err)
		}
	}
}

func TestBodyWithARepeatedFieldIsRefused(t *testing.T) {
	s := newService(Options{})
	for body, expectedMessage := range map[string]string{
		`{"payment":"first","payment":"second"}`:      `duplicate field "payment"`,
		`{"payment":"first","p\u0061yment":"second"}`: `duplicate field "payment"`,
		`{"payment":"first","Payment":"second"}`:      `unknown field "Payment"`,
	} {
		c := &call{service: s, response: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))}
		if _, err := c.parsePayment(); !errors.Is(err, wallet.ErrInvalidRequest) || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("error of %s is %v, expected wallet.ErrInvalidRequest with %s", body, err, expectedMessage)
		}
	}
}
