package walletstore

import (
	"encoding/hex"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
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

// The files in testdata/version1 hold coins 1 and 2, the send of coin 1 with key "order-1", and a repair of coin 2.
func TestOpenReadsVersion1Directory(t *testing.T) {
	config := Config{FS: vfs.OS, Directory: t.TempDir(), Passphrase: "correct horse"}
	if err := os.CopyFS(config.Directory, os.DirFS("testdata/version1")); err != nil {
		t.Fatal(err)
	}
	store, entries := openStore(t, config)
	expectedEntries := []client.Entry{buildSaved(1), buildSaved(2), {Kind: client.EntrySent, Version: buildVersion(1, 1), Reference: 1}}
	if store.Seed != sampleBackup.Seed || store.FleetID != sampleBackup.FleetID || !reflect.DeepEqual(entries, expectedEntries) {
		t.Errorf("entries are %+v, expected %+v and the sample seed and fleet ID", entries, expectedEntries)
	}
	expected := []Operation{
		{Reference: 2, Kind: KindRepair, Time: time.UnixMilli(2000).UTC(), Servers: 1 << 7,
			Coins: []OperationCoin{{buildVersion(2, 1), StatusSaved}}, StatusCounts: [statusLimit]int{StatusSaved: 1}},
		{Reference: 1, Kind: KindSend, Time: time.UnixMilli(1000).UTC(), Key: "order-1", RequestDigest: []byte{5},
			Coins: []OperationCoin{{buildVersion(1, 1), StatusOpen}}, StatusCounts: [statusLimit]int{StatusOpen: 1}},
	}
	if actual := listOperations(store); !reflect.DeepEqual(actual, expected) {
		t.Errorf("history is %+v, expected %+v", actual, expected)
	}
}

func TestBackupMatchesGoldenVector(t *testing.T) {
	const expected = "lodestone-backup-1:AAAAPAEAAAAAAAAAAAAAAAAAAAAAMDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWYFZmxlZXQBAgABAfK9wyGqoK8w\n"
	backup := sampleBackup
	backup.Records = AppendEntry([]byte{recordEntry}, new(buildSaved(1)))
	if text, err := backup.Encode(""); err != nil || string(text) != expected {
		t.Errorf("text is %s with error %v, expected %s", text, err, expected)
	}
	if parsed, err := ParseBackup([]byte(expected), "ignored"); err != nil || !reflect.DeepEqual(*parsed, backup) {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, backup)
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

// FuzzParseBackup fuzzes the body, which the checksum would otherwise shield, and with it the log records.
func FuzzParseBackup(f *testing.F) {
	records := appendOperation(nil, &Operation{Reference: 7, Kind: KindReceive, Key: "key", Coins: []OperationCoin{{}}})
	for _, golden := range goldenEntries {
		records = AppendEntry(append(records, recordEntry), &golden.entry)
	}
	f.Add(append(append(make([]byte, 16+1+32+1), records...), recordKeyRelease, 7))
	f.Fuzz(func(t *testing.T, body []byte) {
		backup, err := ParseBackup(armor.Encode(backupKind, body), "")
		if err != nil {
			return
		}
		entries := slices.Collect(listEntries([][]byte{backup.Records}))
		original, compacted := newState(), newState()
		if err := errors.Join(original.replay(backup.Records), compacted.replay(original.encode(entries))); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(compacted.operations, original.operations) {
			t.Fatal("compaction changed the history")
		}
	})
}
