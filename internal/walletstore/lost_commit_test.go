package walletstore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/treefile"
)

// findChangedSlot returns the offset of the first slot of the write-ahead log in which content differs from earlier.
func findChangedSlot(t *testing.T, earlier, content []byte) int {
	const size = treefile.PageSize
	for offset := 2 * size; offset+2*size <= len(earlier); offset += size {
		if page := content[offset:][:size]; bytes.Equal(page, content[offset+size:][:size]) && !bytes.Equal(page, earlier[offset:][:size]) {
			return offset
		}
	}
	t.Fatal("the write-ahead log has no new record")
	return 0
}

func TestSalvageOfALostCommitKeepsEveryOtherSend(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	const sendCount = 8
	source, stores := createHost(t, "alice", "bob")
	database, path := stores[0].database, source.getPath(databaseFileName)
	saveCoins(t, stores[0], sendCount)
	saveCoins(t, stores[1], sendCount)
	requireSuccess(t, database.StoreRepairState(make([]byte, 9<<20)), database.StoreRepairState(nil))
	content, offsets := readFile(t, path), []int{}
	for id := range coin.ID(sendCount) {
		change := buildStart(KindSend, fmt.Sprint("order-", id), buildVersion(id, 1))
		if id == 2 { // This commit compacts the ledger.
			change.Entries = append(change.Entries, slices.Repeat([]client.Entry{{Kind: client.EntryUnconfirmed}}, 1000)...)
		}
		requireSuccess(t, commitChange(stores[id%2], change))
		earlier := content
		content = readFile(t, path)
		offsets = append(offsets, findChangedSlot(t, earlier, content))
	}
	for lostID, offset := range offsets {
		config, damaged := buildConfig(t), slices.Clone(content)
		clear(damaged[offset:][:2*treefile.PageSize])
		requireSuccess(t, os.CopyFS(config.Directory, os.DirFS(source.Directory)), os.WriteFile(config.getPath(databaseFileName), damaged, 0o600))
		config.IsHost, config.IsMoved, config.IsReadOnly = true, true, true
		if _, err := Open(t.Context(), config); !errors.Is(err, treefile.ErrLostCommit) {
			t.Fatalf("error is %v without send %d, expected ErrLostCommit", err, lostID)
		}
		config.SkipsLostCommit = true
		opened, _ := openStores(t, config)
		restored, stores := restoreBackup(t, opened.Export(t.Context(), true))
		for id := range coin.ID(sendCount) {
			send, err := findNewestByKey(stores[id%2], fmt.Sprint("order-", id))
			holding, _ := replayEntries(&coin.Seed{}, slices.Values(readEntries(t, stores[id%2]))).GetHolding(id)
			if isLost := int(id) == lostID; errors.Is(err, ErrKeyReused) != isLost || !isLost && (send == nil || holding.State != client.StateSent) {
				t.Fatalf("without send %d, send %d is %+v with the error %v and the holding %+v", lostID, id, send, err, holding)
			}
		}
		if !restored.GetGap().IsOpen {
			t.Errorf("without send %d the host has no gap", lostID)
		}
	}
}
