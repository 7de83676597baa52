package server

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

const (
	// catchUpTestSize has a quorum of 3, so the first attempt at a range asks all four peers.
	catchUpTestSize quorum.Size = 5
	// catchUpTestCoins spans three ranges, and ends inside a sketch word.
	catchUpTestCoins = (2*wire.MaxComparedBlocks+1)*store.BlockSize + 301
)

// startCatchUp starts the target on targetCoinCount coins of getTargetState. The
// peers take no background step on their coins, because no query reaches them.
func startCatchUp(t *testing.T, targetCoinCount int, getTargetState func(coin.ID) replica.State, getPeerState func(coin.ServerIndex, coin.ID) replica.State) *testFleet {
	t.Helper()
	f := newCatchUpFleet(t, catchUpTestSize, func(server coin.ServerIndex) *store.Store {
		return storetest.OpenBuilt(t, memfs.New(), "/", catchUpTestCoins, func(id coin.ID) replica.State { return getPeerState(server, id) })
	})
	f.isDropped = func(_, _ coin.ServerIndex, data []byte) bool { return parseAs[*wire.Query](data) != nil }
	f.startNode(0, storetest.OpenBuilt(t, memfs.New(), "/", targetCoinCount, getTargetState))
	return f
}

func parseAs[Message wire.PeerMessage](data []byte) Message {
	parsed, _ := wire.ParsePeerMessage(data)
	message, _ := parsed.(Message)
	return message
}

func getCurrentPeerState(_ coin.ServerIndex, id coin.ID) replica.State {
	return computeCurrentState(id)
}

// requireRecoveryRules compares each coin of the target with what replica.State.CatchUp makes of
// getStoredState and the reports of all peers but silent.
func requireRecoveryRules(t *testing.T, f *testFleet, getStoredState func(coin.ID) replica.State, silent quorum.Set, isDiscarded bool) {
	t.Helper()
	var expectedCounts store.Counts
	for id := range coin.ID(catchUpTestCoins + 2*store.BlockSize) {
		var reports []quorum.Report
		for peer := range (f.size.All().Without(0) &^ silent).Members() {
			reports = append(reports, f.drivers[peer].node.store.Get(id).Report)
		}
		expected := getStoredState(id)
		expected.CatchUp(f.size.Thresholds(), reports, isDiscarded)
		if actual := f.drivers[0].node.store.Get(id); actual != expected {
			t.Fatalf("coin %d is %+v, expected %+v from %+v", id, actual.Report, expected.Report, reports)
		}
		if expected.Record.Generation > 0 {
			expectedCounts.Coins++
			if !expected.HasNumber {
				expectedCounts.WithoutNumber++
			}
		}
	}
	if counts := f.drivers[0].node.store.GetCounts(); counts.Coins != expectedCounts.Coins || counts.WithoutNumber != expectedCounts.WithoutNumber {
		t.Errorf("counts are %+v, expected %+v", counts, expectedCounts)
	}
}

func limitCoins(coinCount int, getState func(coin.ID) replica.State) func(coin.ID) replica.State {
	return func(id coin.ID) replica.State {
		if int(id) >= coinCount {
			return replica.State{}
		}
		return getState(id)
	}
}

func TestCatchUpAdoptsEveryNewerRecord(t *testing.T) {
	for name, coinCount := range map[string]int{"restored": catchUpTestCoins, "short disk": 5*store.BlockSize + 13, "empty disk": 0} {
		t.Run(name, func(t *testing.T) {
			f := startCatchUp(t, coinCount, computeStaleState, getCurrentPeerState)
			f.isConcurrent = true
			f.runUntilServing(time.Second)
			requireRecoveryRules(t, f, limitCoins(coinCount, computeStaleState), 0, false)
		})
	}
}

// drawIrregularState returns computeCurrentState for most coins. The others, in every third block, get a
// pseudorandom state that depends on server, including records that a sketch cannot tell apart.
func drawIrregularState(server coin.ServerIndex, id coin.ID) replica.State {
	state := computeCurrentState(id)
	if id%97 != 0 || id/store.BlockSize%3 != 0 {
		return state
	}
	next := computeIdleState(id, state.Record.Generation+1)
	switch rand.NewPCG(uint64(server), uint64(id)).Uint64() % 16 {
	case 0:
		return replica.State{}
	case 1, 2, 3, 4:
		return next
	case 5:
		return computeIdleState(id, state.Record.Generation+16)
	case 6:
		state.Record.Tag[15]++
	case 7, 8, 9:
		state.HasVote, state.Vote = true, next.Record.Tag
		state.SetVoteNumber(next.Number)
	case 10:
		state.Round = 2
	case 11:
		state.Fenced = true
	}
	return state
}

// With one peer silent, every block needs the exact reports of the other three.
func TestCatchUpFollowsRecoveryRulesWhenDigestsMismatch(t *testing.T) {
	const silentPeer = 4
	getTargetState := limitCoins(catchUpTestCoins+store.BlockSize, func(id coin.ID) replica.State {
		if id%97 == 0 {
			return drawIrregularState(0, id)
		}
		return computeStaleState(id)
	})
	for name, isDiscarded := range map[string]bool{"trusted disk": false, "discarded disk": true} {
		t.Run(name, func(t *testing.T) {
			f := startCatchUp(t, catchUpTestCoins+store.BlockSize, getTargetState, drawIrregularState)
			f.drivers[0].node.writer.members.GetLineage().Discarded = isDiscarded
			var requestCounts [wire.CompareFull + 1]int
			f.isDropped = func(_, to coin.ServerIndex, data []byte) bool {
				request := parseAs[*wire.Compare](data)
				if request != nil {
					requestCounts[request.Mode]++
				}
				return request != nil && to == silentPeer || parseAs[*wire.Query](data) != nil
			}
			f.runUntilServing(time.Minute)
			requireRecoveryRules(t, f, getTargetState, quorum.Set(0).With(silentPeer), isDiscarded)
			if requestCounts[wire.CompareFull] == 0 {
				t.Errorf("requests by mode are %v, expected a full comparison", requestCounts)
			}
		})
	}
}

func TestCatchUpSurvivesLostMessagesAndANewEpoch(t *testing.T) {
	f := startCatchUp(t, catchUpTestCoins, computeStaleState, getCurrentPeerState)
	random := rand.New(rand.NewPCG(1, 2))
	f.isDropped = func(_, _ coin.ServerIndex, data []byte) bool {
		return parseAs[*wire.CompareReply](data) != nil && random.IntN(2) == 0
	}
	f.runSteps(20)
	if status := f.drivers[0].node.GetStatus(); status.Phase != PhaseCatchUp {
		t.Fatalf("the target is in phase %v, expected lost replies to keep it in catch-up", status.Phase)
	}
	f.isConcurrent = true
	f.startNode(1, f.drivers[1].node.store)
	f.runUntilServing(10 * time.Minute)
	requireRecoveryRules(t, f, limitCoins(catchUpTestCoins, computeStaleState), 0, false)
}

// countSketchesAroundATransfer lets a coin change on every peer but the source of its block, before they report.
// They then advance their stamps by stampStep.
func countSketchesAroundATransfer(t *testing.T, stampStep uint32) (sketchCount int) {
	t.Helper()
	const id = 7
	f := startCatchUp(t, catchUpTestCoins, computeStaleState, getCurrentPeerState)
	transferred := computeIdleState(id, computeCurrentState(id).Record.Generation+1)
	f.isDropped = func(_, to coin.ServerIndex, data []byte) bool {
		request := parseAs[*wire.Compare](data)
		if request == nil || request.Mode == wire.CompareDigest || request.Blocks[0].Block != 0 {
			return false
		}
		sketchCount++
		changedPeers := quorum.Set(0).With(to)
		if sketchCount == 1 {
			changedPeers = f.size.All().Without(0).Without(to)
		}
		for peer := range changedPeers.Members() {
			coins := f.drivers[peer].node.store
			coins.Put(id, transferred)
			coins.PutStamp(coins.GetStamp() + stampStep)
		}
		return false
	}
	f.runUntilServing(time.Second)
	if actual := f.drivers[0].node.store.Get(id); actual.Record != transferred.Record || actual.Fenced {
		t.Errorf("coin %d is %+v, expected %+v", id, actual.Report, transferred.Record)
	}
	return sketchCount
}

func TestRecentTransferCostsAComparisonNoRoundTrip(t *testing.T) {
	if sketchCount := countSketchesAroundATransfer(t, 0); sketchCount != 1 {
		t.Errorf("%d sketches, expected 1", sketchCount)
	}
}

func TestUnlistedTransferCostsAComparisonOneMoreSketch(t *testing.T) {
	if sketchCount := countSketchesAroundATransfer(t, 100); sketchCount != 2 {
		t.Errorf("%d sketches, expected 2", sketchCount)
	}
}

// catchUpAfterLateLists delivers each first list of an empty target in a later epoch, changed by editList.
// It returns the number of records in those lists, and in the later ones.
func catchUpAfterLateLists(t *testing.T, editList func([]wire.BlockRecord)) (lateCount, laterCount int) {
	t.Helper()
	const coinCount = 3 * store.BlockSize
	f := newSharedStoreFleet(t, catchUpTestSize, coinCount, computeCurrentState)
	target, late, isLate := f.startNode(0, f.openEmptyStore(0)), [][]byte{}, true
	f.isDropped = func(_, _ coin.ServerIndex, data []byte) bool {
		reply := parseAs[*wire.CompareReply](data)
		if reply == nil || reply.Mode == wire.CompareDigest {
			return false
		}
		for _, report := range reply.Blocks {
			if !isLate {
				laterCount += len(report.Idle)
				continue
			}
			lateCount += len(report.Idle)
			editList(report.Idle)
		}
		late = append(late, wire.EncodePeerMessage(reply))
		return isLate
	}
	f.runSteps(20)
	isLate = false
	peer, epoch := f.drivers[1].node.writer, target.GetStatus().Epoch
	peer.RunStep(peer.beginCatchUp)
	peer.RunStep(peer.beginServing)
	for deadline := f.now + time.Second; target.GetStatus().Epoch == epoch && f.now < deadline; {
		f.runSteps(1)
	}
	target.HandlePeerMessages(2, late)
	f.runUntilServing(time.Second)
	requireCurrentRecords(t, target, coinCount)
	if lateCount != coinCount {
		t.Fatalf("the late lists have %d records, expected %d", lateCount, coinCount)
	}
	return lateCount, laterCount
}

func TestListOfAnEarlierEpochIsNotTransferredAgain(t *testing.T) {
	if _, laterCount := catchUpAfterLateLists(t, func([]wire.BlockRecord) {}); laterCount != 0 {
		t.Errorf("%d records were listed again, expected 0", laterCount)
	}
}

func TestFalseListOfAnEarlierEpochChangesNoRecord(t *testing.T) {
	lateCount, laterCount := catchUpAfterLateLists(t, func(records []wire.BlockRecord) {
		records[0].Record.Tag[9]++
		records[1].Record.Generation++
		records[2].Record.Generation += 16
	})
	if laterCount < lateCount {
		t.Errorf("%d records were listed again, expected all %d after the mismatch", laterCount, lateCount)
	}
}

func TestFalseSourceCostsNoTimeout(t *testing.T) {
	const liar = 1
	f, falseCount := startCatchUp(t, 0, nil, getCurrentPeerState), 0
	f.isDropped = func(from, _ coin.ServerIndex, data []byte) bool {
		reply := parseAs[*wire.CompareReply](data)
		if from != liar || reply == nil || reply.Mode == wire.CompareDigest {
			return false
		}
		reply.Blocks[0].Idle[0].Record.Generation++
		f.drivers[0].queues[liar] = append(f.drivers[0].queues[liar], wire.EncodePeerMessage(reply))
		falseCount++
		return true
	}
	f.runUntilServing(time.Second)
	requireCurrentRecords(t, f.drivers[0].node, catchUpTestCoins)
	if falseCount == 0 {
		t.Error("no list was falsified")
	}
}

// With the key of the other peers' digests, the source could list forged records that match them.
func TestSourceOfARangeNeverLearnsItsDigestKey(t *testing.T) {
	f := startCatchUp(t, catchUpTestCoins, computeStaleState, drawIrregularState)
	sources, keyExchanges, retryCount := map[wire.Exchange]coin.ServerIndex{}, map[[16]byte]wire.Exchange{}, 0
	f.isDropped = func(_, to coin.ServerIndex, data []byte) bool {
		request := parseAs[*wire.Compare](data)
		if request == nil {
			return false
		}
		if source, isKnown := sources[request.Exchange]; isKnown && to == source {
			retryCount++
		} else if !isKnown && request.Mode != wire.CompareDigest {
			sources[request.Exchange] = to
		}
		if request.Key == nil {
			return false
		}
		if exchange, isUsed := keyExchanges[*request.Key]; sources[request.Exchange] == to || isUsed && exchange != request.Exchange {
			t.Errorf("server %d got a key for a range whose source is %d, expected a key of that range alone, for other peers", to, sources[request.Exchange])
		}
		keyExchanges[*request.Key] = request.Exchange
		return false
	}
	if f.runUntilServing(time.Second); len(keyExchanges) != 3 || retryCount == 0 {
		t.Errorf("%d keys and %d further requests to a source, expected 3 and some", len(keyExchanges), retryCount)
	}
}

func TestCatchUpDoesNotRunAtTheRateOfOverloadedPeers(t *testing.T) {
	const rangeCount, slowPeerCount, answersPerStep = 900, 8, 3
	buildStore := func(coin.ServerIndex) *store.Store {
		coins := storetest.OpenBuilt(t, memfs.New(), "/", 0, nil)
		for index := range coin.ID(rangeCount) {
			coins.Put(index*wire.MaxComparedBlocks*wire.BlockSize, computeIdleState(index, 1))
		}
		return coins
	}
	f := newCatchUpFleet(t, coin.MaxServers, buildStore)
	var queues [slowPeerCount + 1][][]byte
	f.isDropped = func(_, to coin.ServerIndex, data []byte) bool {
		isQueued := to <= slowPeerCount && parseAs[*wire.Compare](data) != nil
		if isQueued {
			queues[to] = append(queues[to], data)
		}
		return isQueued || parseAs[*wire.Diff](data) != nil
	}
	target, answerCount := f.startNode(0, buildStore(0)), 0
	for stepCount := 0; target.GetStatus().Phase != PhaseServing; stepCount++ {
		if stepCount == rangeCount/answersPerStep/2 {
			t.Fatalf("catch-up is unfinished after %d steps, expected it to be faster than its slow peers", stepCount)
		}
		for peer, queue := range queues {
			if count := min(len(queue), answersPerStep); count > 0 {
				f.drivers[peer].node.HandlePeerMessages(0, queue[:count])
				queues[peer], answerCount = queue[count:], answerCount+count
			}
		}
		f.runSteps(1)
	}
	if counts := target.GetStatus().Coins; counts.Coins != rangeCount || counts.Fenced != 0 || answerCount == 0 {
		t.Errorf("counts are %+v after %d slow answers, expected %d unfenced coins and some", counts, answerCount, rangeCount)
	}
}
