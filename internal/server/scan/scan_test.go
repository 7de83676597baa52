package scan

import (
	"encoding/binary"
	"flag"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

var scanCoinCount = flag.Int("scan-coins", 4_000_000, "number of coins in BenchmarkScan")

var testFindKey = coin.FindKey{1}

func buildIdleState(memo coin.Memo) replica.State {
	return replica.State{Report: quorum.Report{Record: quorum.Record{Generation: 1, Tag: coin.BuildTag(coin.Root{1}, memo)}, HasNumber: true}}
}

// buildForeignState returns a coin with a pseudo-random memo.
func buildForeignState(id coin.ID) replica.State {
	return buildIdleState(coin.Memo(binary.BigEndian.AppendUint64(nil, uint64(id+1)*0x9E3779B97F4A7C15)))
}

func scanStore(coins *store.Store, request wire.ScanRequest) *wire.ScanReply {
	request.Key = testFindKey
	s := scanner{store: coins, request: &request, reply: &wire.ScanReply{Count: request.Count}}
	s.scanRange(uint64(request.Start), uint64(request.Start)+uint64(request.Count))
	return s.reply
}

func listScannedCoins(entries []wire.ScanEntry) (ids []coin.ID) {
	for _, entry := range entries {
		ids = append(ids, entry.Coin)
	}
	return ids
}

func TestScanSelectsLabeledRecordsAndVotesAndReportsFences(t *testing.T) {
	const labeled, unlabeled, voted, fencedAndLabeled, fenced, unminted = 5, 6, 4100, 9000, 9001, 9002
	coins, labeler := storetest.OpenBuilt(t, memfs.New(), "/data", 10_000, buildForeignState), coin.NewLabeler(testFindKey)
	change := func(id coin.ID, state replica.State, apply func(*replica.State)) {
		apply(&state)
		coins.Put(id, state)
	}
	setFence := func(state *replica.State) { state.Fenced = true }
	coins.Put(labeled, buildIdleState(labeler.BuildMemo(labeled, 7)))
	coins.Put(unlabeled, buildIdleState(coin.Memo{}))
	coins.Put(unminted, replica.State{})
	change(voted, buildForeignState(voted), func(state *replica.State) {
		state.HasVote, state.Vote = true, coin.BuildTag(coin.Root{2}, labeler.BuildMemo(voted, 7))
	})
	change(fencedAndLabeled, buildIdleState(labeler.BuildMemo(fencedAndLabeled, 7)), setFence)
	change(fenced, buildForeignState(fenced), setFence)
	for name, test := range map[string]struct {
		request        wire.ScanRequest
		records, votes []coin.ID
		hasFence       bool
	}{
		"labeled":       {wire.ScanRequest{Count: 20_000}, []coin.ID{labeled, fencedAndLabeled}, []coin.ID{voted}, true},
		"unlabeled":     {wire.ScanRequest{Count: 20_000, IncludesUnlabeled: true}, []coin.ID{labeled, unlabeled, fencedAndLabeled}, []coin.ID{voted}, true},
		"inner range":   {wire.ScanRequest{Start: labeled + 1, Count: fencedAndLabeled - labeled - 1}, nil, []coin.ID{voted}, false},
		"foreign fence": {wire.ScanRequest{Start: fenced, Count: 1}, nil, nil, true},
	} {
		reply := scanStore(coins, test.request)
		records, votes := listScannedCoins(reply.Records), listScannedCoins(reply.Votes)
		if !slices.Equal(records, test.records) || !slices.Equal(votes, test.votes) || reply.HasFence != test.hasFence || reply.Count != test.request.Count {
			t.Errorf("%s: records %v, votes %v, fence %t and count %d, expected %+v", name, records, votes, reply.HasFence, reply.Count, test)
		}
	}
}

func TestScanOmitsOnlyTheRecordsOfTheKnownDigest(t *testing.T) {
	const coinCount = 10
	coins := storetest.OpenBuilt(t, memfs.New(), "/data", coinCount, func(coin.ID) replica.State { return buildIdleState(coin.Memo{}) })
	request := wire.ScanRequest{Count: coinCount, IncludesUnlabeled: true}
	request.KnownRecords = new(request.ComputeDigest(scanStore(coins, request).Records))
	state := buildIdleState(coin.Memo{})
	state.HasVote, state.Fenced = true, true
	coins.Put(3, state)
	if reply := scanStore(coins, request); len(reply.Records) != 0 || len(reply.Votes) != 1 || !reply.HasFence {
		t.Errorf("reply = %+v, expected only the vote and the fence", reply)
	}
	state.Record.Generation++
	coins.Put(3, state)
	if reply := scanStore(coins, request); len(reply.Records) != coinCount {
		t.Errorf("%d records after a change of generation, expected %d", len(reply.Records), coinCount)
	}
}

func TestLabelListHasEveryRecordAndVoteAndItsDigestCoversTheLabels(t *testing.T) {
	coins := storetest.OpenBuilt(t, memfs.New(), "/data", 10, buildForeignState)
	request := wire.ScanRequest{Start: 2, Count: 100, ListsLabels: true}
	records := scanStore(coins, request).Records
	if len(records) != 8 || coin.ParseLabel(records[0].Fingerprint[:]) != buildForeignState(2).Record.Tag.GetMemo().GetLabel() {
		t.Fatalf("records = %+v, expected coins 2 to 9 with their labels", records)
	}
	request.KnownRecords = new(request.ComputeDigest(records))
	state := buildForeignState(3)
	state.HasVote, state.Fenced, state.Vote = true, true, coin.BuildTag(coin.Root{2}, coin.Memo{7})
	coins.Put(3, state)
	expectedVotes := []wire.ScanEntry{{Version: coin.Version{Coin: 3, Generation: 2}, Fingerprint: [4]byte{7}}}
	if reply := scanStore(coins, request); len(reply.Records) != 0 || !slices.Equal(reply.Votes, expectedVotes) || !reply.HasFence {
		t.Errorf("reply = %+v, expected only the vote and the fence", reply)
	}
	coins.Put(4, buildForeignState(5))
	if reply := scanStore(coins, request); len(reply.Records) != len(records) {
		t.Errorf("%d records after a change of one label, expected %d", len(reply.Records), len(records))
	}
}

func TestFullScanRepliesCoverEachCoinOnce(t *testing.T) {
	const first, coinCount = 100, 5 * store.BlockSize
	coins := storetest.OpenBuilt(t, memfs.New(), "/data", coinCount, func(coin.ID) replica.State { return buildIdleState(coin.Memo{}) })
	for start := coin.ID(first); start < coinCount; {
		reply := scanStore(coins, wire.ScanRequest{Start: start, Count: uint32(coinCount - start), IncludesUnlabeled: true})
		if count := len(reply.Records); count == 0 || count > wire.MaxScanEntries || count != int(reply.Count) || reply.Records[0].Coin != start {
			t.Fatalf("the reply from coin %d has %d records for %d IDs, expected one for each and at most %d", start, count, reply.Count, wire.MaxScanEntries)
		}
		start += coin.ID(reply.Count)
	}
}

func TestScanSkipsBlocksThatWereNeverWritten(t *testing.T) {
	const start, labeled = 100, wire.MaxScanCoins / 2
	coins := storetest.OpenBuilt(t, memfs.New(), "/data", 10, buildForeignState)
	coins.Put(labeled, buildIdleState(coin.NewLabeler(testFindKey).BuildMemo(labeled, 7)))
	coins.Put(labeled+2*store.BlockSize, replica.State{Report: quorum.Report{Fenced: true}})
	s := scanner{store: coins, request: &wire.ScanRequest{Start: start, Count: wire.MaxScanCoins, Key: testFindKey}, reply: &wire.ScanReply{}}
	readCount := wire.MaxScanCoins - s.scanRange(start, start+wire.MaxScanCoins)
	if ids := listScannedCoins(s.reply.Records); readCount != 3*store.BlockSize-start || !s.reply.HasFence || !slices.Equal(ids, []coin.ID{labeled}) {
		t.Errorf("the scan read %d IDs and listed %v with fence %t, expected three blocks, coin %d and a fence", readCount, ids, s.reply.HasFence, labeled)
	}
}

func TestScanBudgetAdmitsABurstAndThenItsRate(t *testing.T) {
	const duration, expected = 10 * time.Second, scanBurst + 10*scanRate
	var budget scanBudget
	admitted := 0
	for now := time.Hour; now <= time.Hour+duration; now += time.Millisecond {
		for ; !budget.isExhausted(now); admitted += wire.MaxScanCoins {
			budget.charge(now, wire.MaxScanCoins)
		}
	}
	if admitted < expected || admitted > expected+wire.MaxScanCoins {
		t.Errorf("%d coin IDs were admitted in %v, expected %d plus at most one request", admitted, duration, expected)
	}
}

// BenchmarkScan measures one server's part of one restore by label.
func BenchmarkScan(b *testing.B) {
	coins := storetest.OpenBuilt(b, vfs.OS, b.TempDir(), *scanCoinCount, buildForeignState)
	entryCount := 0
	for b.Loop() {
		entryCount = 0
		for start := 0; start < *scanCoinCount; start += wire.MaxScanCoins {
			entryCount += len(scanStore(coins, wire.ScanRequest{Start: coin.ID(start), Count: wire.MaxScanCoins}).Records)
		}
	}
	b.ReportMetric(float64(entryCount), "false-positives")
}
