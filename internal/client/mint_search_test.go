package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/mint"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// findMintIDs returns the result of a search that must end within timeout.
func (f *fakeFleet) findMintIDs(reservations *mint.Reservations, count int, timeout time.Duration) (ids []coin.ID) {
	f.t.Helper()
	hasEnded := false
	f.client.FindMintIDs(reservations, 0, count, timeout, func(found []coin.ID, err error) {
		ids, hasEnded = found, err == nil
	})
	f.runFor(timeout)
	if !hasEnded {
		f.t.Fatalf("the search has failed, or is running after %v", timeout)
	}
	return ids
}

func TestServerThatCoversOneIDDoesNotSlowASearch(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		reply.IDRuns = []uint32{0, 500}
		if server == 0 {
			reply.IDRuns = []uint32{1}
		}
		return server < 14
	}
	// Coin 0 is the wallet's own.
	ids := f.findMintIDs(new(mint.Reservations), 999, 3*fakeRoundTrip)
	if len(ids) != 999 || ids[0] != 1 || ids[998] != 999 {
		t.Errorf("the search found %d IDs, expected 1 to 999 in two round trips", len(ids))
	}
}

func TestSearchesShareNoReservedID(t *testing.T) {
	f, reservations, serverCount := startFakeFleet(t, 1), new(mint.Reservations), coin.ServerIndex(13)
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.FreeIDs.Start == 0 {
			reply.IDRuns = []uint32{10, 5}
		}
		return server < serverCount
	}
	requireIDs := func(count int, expected ...coin.ID) []coin.ID {
		t.Helper()
		ids := f.findMintIDs(reservations, count, 5*time.Second)
		if !slices.Equal(ids, expected) {
			t.Fatalf("a search for %d IDs found %v, expected %v", count, ids, expected)
		}
		return ids
	}
	first := requireIDs(2, 10, 11)
	requireIDs(4) // Its timeout releases the three that it found.
	requireIDs(1, 12)
	reservations.Release(first)
	requireIDs(3, 10, 11, 13)
	serverCount = 12
	requireIDs(1)
}
