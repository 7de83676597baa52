package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

func listUnconfirmedCoins(c *Client, server coin.ServerIndex) (ids []coin.ID) {
	for _, held := range c.GetHoldings() {
		if held.UnconfirmedServers.Has(server) {
			ids = append(ids, held.Coin)
		}
	}
	return ids
}

func TestRecoveryMarksTheCoinsAtItsHorizonAfterReplayAndCompaction(t *testing.T) {
	config, getVersion := Config{Fleet: &Fleet{Size: coin.MaxServers}}, func(id coin.ID) coin.Version { return coin.Version{Coin: id, Generation: 1} }
	// Coin 0 has no stamp, as in a wallet of format version 1.
	log := []Entry{
		{Kind: EntrySaved, Version: getVersion(0)},
		{Kind: EntrySaved, Version: getVersion(1), Stamp: 10},
		{Kind: EntrySaved, Version: getVersion(2), Stamp: 20},
		{Kind: EntrySent, Version: getVersion(2)},
		{Kind: EntrySaved, Version: getVersion(3), Stamp: 10, UnconfirmedServers: 1 << fakeTarget},
		{Kind: EntryUnconfirmed, Version: getVersion(3), RepairStamp: 30, RepairedServers: 1 << fakeTarget},
		{Kind: EntryUnconfirmed, Version: getVersion(3)},
	}
	for _, test := range []struct {
		server   coin.ServerIndex
		horizon  replica.Stamp
		expected []coin.ID
	}{
		{fakeTarget, 0, []coin.ID{0, 1, 2, 3}}, {fakeTarget, 10, []coin.ID{1, 2, 3}}, {fakeTarget, 11, []coin.ID{2, 3}},
		{fakeTarget, 30, []coin.ID{3}}, {fakeTarget, 31, nil}, {fakeTarget + 1, 11, []coin.ID{2}},
	} {
		for name, entries := range map[string][]Entry{"log": log, "compacted log": New(config, slices.Values(log)).GetEntries()} {
			recovery := Entry{Kind: EntryRecovery, Server: test.server, Incarnations: 2, Stamp: uint32(test.horizon)}
			c := New(config, slices.Values(append(slices.Clip(entries), recovery)))
			c = New(config, slices.Values(c.GetEntries()))
			if ids := listUnconfirmedCoins(c, test.server); !slices.Equal(ids, test.expected) || c.engine.Ledger.GetHandled(test.server) != 2 {
				t.Errorf("%s, %+v: coins %v are unconfirmed, and incarnation %d is handled", name, test, ids, c.engine.Ledger.GetHandled(test.server))
			}
		}
	}
}

func TestAcknowledgementFromBeforeAHandledRecoveryConfirmsNothing(t *testing.T) {
	const stamp, epoch = 77, 9
	for incarnation, expected := range map[uint32]quorum.Set{1: 1 << fakeTarget, 2: 0} {
		f := startFakeFleet(t, 2)
		f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
			if reply.Stamp, reply.Epoch = stamp, epoch; server == fakeTarget {
				// The wallet handles a recovery while its request is in flight.
				entries, _ := f.client.engine.Ledger.AcceptRecovery(wire.Recovery{Server: server, From: 1, To: 2, Horizon: stamp}, 0, epoch)
				for index := range entries {
					f.client.engine.Ledger.Apply(&entries[index])
				}
				reply.Incarnations = incarnation
			}
			return true
		}
		f.receiveCoin(5)
		f.runFor(time.Second)
		isStamped := slices.ContainsFunc(f.client.GetEntries(), func(e Entry) bool { return e.Version.Coin == 5 && e.Stamp == stamp })
		if held, ok := f.client.GetHolding(5); !ok || held.UnconfirmedServers != expected || !isStamped {
			t.Errorf("vote of incarnation %d: holding = %+v, expected unconfirmed servers %b and stamp %d", incarnation, held, expected, stamp)
		}
	}
}

func TestOneServersHighStampPutsACoinAtRiskOnlyThere(t *testing.T) {
	f := startFakeFleet(t, 2)
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		if reply.Stamp = 77; server == fakeTarget {
			reply.Stamp = 1 << 30
		}
		return true
	}
	f.receiveCoin(5)
	f.runFor(time.Second)
	for server := range coin.ServerIndex(coin.MaxServers) {
		f.client.engine.Ledger.Apply(&Entry{Kind: EntryRecovery, Server: server, Incarnations: 2, Stamp: 78})
	}
	if held, _ := f.client.GetHolding(5); held.UnconfirmedServers != 1<<fakeTarget {
		t.Errorf("servers %b are unconfirmed, expected only server %d", held.UnconfirmedServers, fakeTarget)
	}
}
