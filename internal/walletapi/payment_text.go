package walletapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"slices"

	"example.com/lodestone/wallet"
)

// servePayment answers with a PaymentResult. It writes the payment's text itself,
// which needs no escaping, because encoding/json would hold two more copies.
func servePayment(getPayment func(*call) (wallet.SendResult, error)) serveFunc {
	return func(c *call) error {
		sent, err := getPayment(c)
		// A send does not follow its context to the end, and a payment that is newer than a token's replacement must stay secret.
		if err = cmp.Or(err, c.checkRevocation()); err != nil {
			return err
		}
		result := DescribePayment(sent)
		if c.returnsQR {
			result.QRImage, err = sent.Payment.EncodeQR()
		}
		if err != nil {
			return err
		}
		fields, _ := json.Marshal(result) // A PaymentResult has no value that JSON cannot encode.
		setWriteDeadline(c.response)
		c.response.Header().Set("Content-Type", "application/json")
		for _, part := range [][]byte{fields[:len(fields)-1], []byte(`,"payment":"`), sent.Payment.Encode(), []byte("\"}\n")} {
			_, _ = c.response.Write(part) // The client is gone, and its retry gets the same result.
		}
		return nil
	}
}

// paymentField parses a JSON string without copying it.
type paymentField struct {
	payment *wallet.Payment
	err     error
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *paymentField) UnmarshalText(text []byte) error {
	f.payment, f.err = wallet.ParsePayment(text)
	return nil
}

// parsePayment parses a text/plain body, or else the field payment of a JSON body.
func (c *call) parsePayment() (*wallet.Payment, error) {
	text, err := c.readBody(wallet.MaxTextSize)
	if mediaType, _, _ := mime.ParseMediaType(c.request.Header.Get("Content-Type")); mediaType == "text/plain" {
		if err != nil {
			return nil, err
		}
		return wallet.ParsePayment(text)
	}
	var body struct {
		Payment *paymentField `json:"payment"`
	}
	if err == nil {
		if payment, isPlain := cutPlainPayment(text); isPlain {
			return wallet.ParsePayment(payment)
		}
		err = decodeJSON(text, &body)
	}
	if errors.Is(err, wallet.ErrInvalidRequest) {
		return nil, fmt.Errorf(`%w; send {"payment": TEXT}, or the text alone with Content-Type: text/plain`, err)
	} else if err != nil {
		return nil, err
	} else if body.Payment == nil {
		return wallet.ParsePayment(nil)
	}
	return body.Payment.payment, body.Payment.err
}

// cutPlainPayment returns TEXT if body is {"payment": "TEXT"} without an escape, as JSON encoders write a payment.
// The JSON decoder takes ten times as long.
func cutPlainPayment(body []byte) (text []byte, isPlain bool) {
	text, hasName := bytes.CutPrefix(body, []byte(`{"payment":`))
	text, hasQuote := bytes.CutPrefix(bytes.TrimLeft(text, " "), []byte(`"`))
	text, hasEnd := bytes.CutSuffix(bytes.TrimRight(text, "\n"), []byte(`"}`))
	return text, hasName && hasQuote && hasEnd && !slices.ContainsFunc(text, func(character byte) bool {
		return isUnprintable(rune(character)) || character == '"' || character == '\\'
	})
}
