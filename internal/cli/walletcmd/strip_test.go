package walletcmd

import (
	"bytes"
	"strings"
	"testing"

	"example.com/lodestone/wallet"
)

// This is the status of a coin whose rotate or cancel the servers have finished, and the wallet has not.
func TestLegendNamesNoOwnerOfANewerRecord(t *testing.T) {
	var text bytes.Buffer
	WriteStrips(&text, []wallet.CoinStatus{{Health: wallet.HealthPending, Servers: strings.Repeat(string(wallet.ServerSuperseded), 25)}}, false)
	if expected := "Legend: S newer or rival record\n"; !strings.HasSuffix(text.String(), expected) {
		t.Errorf("the table is %q, expected the suffix %q", text.String(), expected)
	}
}
