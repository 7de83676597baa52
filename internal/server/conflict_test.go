package server

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
)

// startWithRevertedCoin returns 25 running servers of which the last 6 hold generation 2 of coin 0. The
// others went back to generation 1 while those were unreachable. The target has recovered since, and logs to log.
func startWithRevertedCoin(t *testing.T, log *bytes.Buffer) *testFleet {
	t.Helper()
	openStore := func(server coin.ServerIndex) *store.Store {
		return storetest.OpenBuilt(t, memfs.New(), "/", 1, func(id coin.ID) replica.State { return computeIdleState(id, 1+coin.Generation(server/19)) })
	}
	f := newCatchUpFleet(t, coin.MaxServers, openStore)
	f.startProcess(Config{Store: openStore(0), Logger: slog.New(slog.NewTextHandler(log, nil))})
	f.runFor(5 * time.Second)
	return f
}

func (f *testFleet) requireGeneration(expected coin.Generation) {
	f.tb.Helper()
	for _, driver := range f.drivers {
		if state := driver.node.store.Get(0); state.Record.Generation != expected || state.Fenced {
			f.tb.Errorf("server %d has %+v, expected generation %d without a fence",
				driver.self, state.Report, expected)
		}
	}
}

func TestUnbackedNewerRecordKeepsTheFenceAndIsReportedOnce(t *testing.T) {
	var log bytes.Buffer
	f := startWithRevertedCoin(t, &log)
	f.runFor(2 * time.Minute)
	if count := f.drivers[1].node.GetStatus().Counters.RollbackConflicts; count != 1 {
		t.Errorf("a server that kept serving counts %d conflicts, expected 1", count)
	}
	status := f.drivers[0].node.GetStatus()
	if status.Coins.Fenced != 1 || status.Counters.RollbackConflicts != 1 || strings.Count(log.String(), "rollback bound exceeded") != 1 {
		t.Errorf("the target has %d fenced coins and counts %d conflicts, expected 1 and 1, logged once:\n%s", status.Coins.Fenced, status.Counters.RollbackConflicts, &log)
	}
}

func TestRecoveringMoreServersBringsTheNewerRecordBack(t *testing.T) {
	f := startWithRevertedCoin(t, new(bytes.Buffer))
	// With the target and the 6 holders, these make a quorum. No witness exists, so each recovers.
	for server := coin.ServerIndex(1); server <= 6; server++ {
		f.startNode(server, f.drivers[server].node.store)
		f.runFor(time.Second)
	}
	f.runFor(10 * time.Second)
	if state := f.drivers[1].node.store.Get(0); !state.Fenced || state.Record.Generation != 1 {
		t.Fatalf("server 1 has %+v before the order, expected a fenced generation 1", state)
	}
	for _, driver := range f.drivers {
		if _, err := driver.node.OrderAdoption(); err != nil {
			t.Fatal(err)
		}
	}
	f.runFor(10 * time.Second)
	f.requireGeneration(2)
}

func TestWipingTheHoldersKeepsTheOlderRecord(t *testing.T) {
	f := startWithRevertedCoin(t, new(bytes.Buffer))
	for server := coin.ServerIndex(19); server < coin.MaxServers; server++ {
		f.startNode(server, f.openEmptyStore(server))
	}
	f.runFor(5 * time.Second)
	f.requireGeneration(1)
}
