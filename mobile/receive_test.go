package mobile

import (
	"testing"

	"example.com/lodestone/wallet"
)

func TestWithheldChangeIsReportedOnlyOnceEveryCoinIsDecided(t *testing.T) {
	result := wallet.TransferResult{ID: 7, Saved: 20, Kept: 20, IsWithheld: true}
	if receipt, err := buildReceipt(result); err != nil || *receipt != (Receipt{ID: 7, State: "withheld", Kept: 20}) {
		t.Errorf("receipt %+v with error %v, expected 20 kept in the state withheld", receipt, err)
	}
	result.Pending = 5
	if _, err := buildReceipt(result); GetErrorCode(err) != "no_quorum" {
		t.Errorf("a pending coin gives error %v, expected the code no_quorum", err)
	}
}
