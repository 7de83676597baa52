package mobile

import (
	"fmt"
	"strings"
	"testing"
)

// gobind calls String for toString, also in that of a Receipt.
func TestPaymentPrintsNoText(t *testing.T) {
	payment := &Payment{ID: 7, Amount: 1250, Text: "secret"}
	if text := fmt.Sprint(payment, *payment, Receipt{Repayment: payment}); strings.Contains(text, "secret") || !strings.Contains(text, "1250") {
		t.Errorf("the payment prints as %q, expected its amount and not its text", text)
	}
}
