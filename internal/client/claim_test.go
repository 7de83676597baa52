package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestOnlyFirstClaimChecksShareTwoRelays(t *testing.T) {
	f := startFakeFleet(t, 20)
	shared := quorum.Set(0).With(coin.MaxServers - 2).With(coin.MaxServers - 1)
	for id := range coin.ID(16) {
		f.client.Send([]coin.ID{1 + id}, 0, 0, func([]Offer, error) {})
		f.runFor(10 * time.Second)
	}
	if f.relays != shared {
		t.Errorf("the first checks used the relays %025b, expected %025b", f.relays, shared)
	}
	if f.runFor(time.Hour); f.relays == shared {
		t.Error("the later checks of unclaimed coins used no other relay")
	}
}
