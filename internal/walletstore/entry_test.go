package walletstore

import (
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

var goldenEntries = []struct {
	entry    client.Entry
	encoding string
}{
	{client.Entry{Kind: client.EntryIntent, Version: buildVersion(300, 2), Reference: 7, Tokens: []coin.SpendToken{{0xAB}}},
		"0106ac020207" + "01ab" + strings.Repeat("00", 15)},
	{client.Entry{Kind: client.EntryIntent, Version: buildVersion(1, 0), MintSignature: &[64]byte{0xCD}}, "01080100cd" + strings.Repeat("00", 63)},
	{client.Entry{Kind: client.EntrySaved, Version: buildVersion(300, 3), UnconfirmedServers: 1 << 24}, "0201ac020380808008"},
	{client.Entry{Kind: client.EntrySent, Version: buildVersion(1<<32-1, 1), Reference: 8}, "0402ffffffff0f0108"},
	{client.Entry{Kind: client.EntryChecked, Server: 24, Incarnations: 3}, "071000001803"},
	{client.Entry{Kind: client.EntryAdopted, Version: buildVersion(1, 2), Memo: coin.Memo{0xEF, 7: 1}, Stamp: 300, RepairStamp: 301, RepairedServers: 5},
		"08e0010102" + "ef00000000000001" + "ac02" + "ad0205"},
	{
		client.Entry{Kind: client.EntrySaved, Version: buildVersion(1, 2), Value: 500, IsReserved: true},
		"0280300102f403",
	},
}

func TestEntriesMatchGoldenVectors(t *testing.T) {
	for _, golden := range goldenEntries {
		encoded := AppendEntry(nil, &golden.entry)
		if actual := hex.EncodeToString(encoded); actual != golden.encoding {
			t.Errorf("encoding is %s, expected %s", actual, golden.encoding)
		}
		if entry, rest, err := ParseEntry(append(encoded, 9)); err != nil || len(rest) != 1 || !reflect.DeepEqual(entry, golden.entry) {
			t.Errorf("parsed %+v with %d bytes left and error %v, expected %+v", entry, len(rest), err, golden.entry)
		}
		for size := range encoded {
			if _, _, err := ParseEntry(encoded[:size]); !errors.Is(err, ErrCorrupt) {
				t.Errorf("first %d bytes of %s: error %v, expected ErrCorrupt", size, golden.encoding, err)
			}
		}
	}
}

func FuzzParseEntry(f *testing.F) {
	for _, golden := range goldenEntries {
		f.Add(AppendEntry(nil, &golden.entry))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if entry, _, err := ParseEntry(data); err == nil {
			if reparsed, _, err := ParseEntry(AppendEntry(nil, &entry)); err != nil || !reflect.DeepEqual(reparsed, entry) {
				t.Fatalf("round trip gave %+v with error %v, expected %+v", reparsed, err, entry)
			}
		}
	})
}
