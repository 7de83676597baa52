package daemon

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/vfs/memfs"
)

func newTestJournal(t *testing.T, capacity int64) (*subscriptionJournal, *memfs.FS) {
	fileSystem := memfs.New()
	fileSystem.Capacity = capacity
	if err := fileSystem.MkdirAll("/data"); err != nil {
		t.Fatal(err)
	}
	return &subscriptionJournal{fs: fileSystem, directory: "/data", isDurable: true}, fileSystem
}

// buildRecords returns one record for each byte of labels, filled with that byte.
func buildRecords(labels string) (records []byte) {
	for _, label := range []byte(labels) {
		records = append(records, bytes.Repeat([]byte{label}, gateway.RecordSize)...)
	}
	return records
}

func requireFiles(t *testing.T, journal *subscriptionJournal, expected ...string) {
	t.Helper()
	var files [][]byte
	err := journal.readFiles(func(records []byte) { files = append(files, records) })
	if err != nil || !slices.EqualFunc(files, expected, func(file []byte, labels string) bool { return bytes.Equal(file, buildRecords(labels)) }) {
		t.Fatalf("read %q with error %v, expected the records %q", files, err, expected)
	}
}

func TestJournalKeepsTwoPeriodsAcrossAPowerLoss(t *testing.T) {
	journal, fileSystem := newTestJournal(t, 1<<30)
	requireFiles(t, journal)
	for index, labels := range []string{"a", "b", "c", "d", "e", "f"} {
		if err := journal.appendRecords(buildRecords(labels), time.Duration(index)*journalPeriod/2); err != nil {
			t.Fatal(err)
		}
	}
	fileSystem.Crash(rand.New(rand.NewPCG(1, 1)))
	requireFiles(t, journal, "f", "de")
}

func TestJournalOverwritesATornRecord(t *testing.T) {
	journal, _ := newTestJournal(t, 1<<30)
	if err := errors.Join(journal.appendRecords(buildRecords("ab")[:gateway.RecordSize+9], 0), journal.appendRecords(buildRecords("c"), 0)); err != nil {
		t.Fatal(err)
	}
	requireFiles(t, journal, "ac")
}

func TestJournalLeavesTheLastFreeSpace(t *testing.T) {
	journal, _ := newTestJournal(t, minJournalFreeBytes+int64(gateway.RecordSize))
	firstErr, secondErr := journal.appendRecords(buildRecords("a"), 0), journal.appendRecords(buildRecords("b"), 0)
	if firstErr != nil || secondErr == nil {
		t.Errorf("appends returned %v and %v, expected only the second to fail", firstErr, secondErr)
	}
	requireFiles(t, journal, "a")
}
