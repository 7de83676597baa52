package mobile

import (
	"strings"
	"testing"

	"example.com/lodestone/wallet"
)

func TestSyncSucceedsOnlyIfNoAnsweringServerNeedsARepair(t *testing.T) {
	for server, expectedCode := range map[string]string{"?": "", "O": "fractured", "N": "fractured", "F": "fractured"} {
		status := wallet.CoinStatus{Health: wallet.HealthFractured, Servers: strings.Repeat(".", 24) + server}
		_, err := summarizeRepair(wallet.RepairReport{Unhealthy: []wallet.CoinStatus{status}})
		if (err == nil) != (expectedCode == "") || err != nil && GetErrorCode(err) != expectedCode {
			t.Errorf("server state %s gives error %v, expected the code %q", server, err, expectedCode)
		}
	}
	_, err := summarizeRepair(wallet.RepairReport{HealthCounts: wallet.HealthCounts{Spent: 1, NoQuorum: 1}})
	if code := GetErrorCode(err); code != "no_quorum" {
		t.Errorf("a coin without a quorum gives the code %q, expected no_quorum", code)
	}
}
