package monitor

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

const testTimeout = 20 * time.Second

// testServer is a status listener on a real store.
type testServer struct {
	*httptest.Server
	coins *store.Store

	mutex  sync.Mutex
	status Status
	// unheardPeers is missing from the live peers of the status.
	unheardPeers quorum.Set
	// failingPath answers with an error.
	failingPath string
	// listBytes counts the bytes of the lists that were downloaded.
	listBytes int
}

type testFleet struct {
	description *fleet.Fleet
	servers     []*testServer
}

func startTestFleet(t testing.TB) *testFleet {
	f := &testFleet{description: &fleet.Fleet{ID: fleet.ID{7}, Servers: make([]fleet.Server, fleet.ServerCount)}}
	for index := range fleet.ServerCount {
		coins, err := store.Open(store.Options{FS: memfs.New(), DataDirectory: "/data", RuntimeDirectory: "/run"})
		if err != nil {
			t.Fatal(err)
		}
		s := &testServer{coins: coins, status: Status{Fleet: testFleetID, Server: index, State: StateServing, ContactSeconds: 3600, WireVersion: wire.Version}}
		s.Server = httptest.NewUnstartedServer(s.wrapHandler(NewHandler(Source{
			Metrics: NewMetrics(), GetFleet: func() *fleet.Fleet { return f.description },
			GetStatus: s.getStatus, GetCoinScanner: func() CoinScanner { return coins },
		})))
		defer s.Start() // Once description is complete.
		t.Cleanup(s.Close)
		address := s.Listener.Addr().String()
		f.description.Servers[index].Addresses = fleet.Addresses{Address: address, PeerAddress: address, StatusAddress: address}
		f.servers = append(f.servers, s)
	}
	return f
}

func (s *testServer) getStatus() *Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	status.Node.Coins, status.Node.LivePeers = s.coins.GetCounts(), quorum.Size(fleet.ServerCount).All().Without(coin.ServerIndex(status.Server))&^s.unheardPeers
	return &status
}

func (s *testServer) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *testServer) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var isFailing bool
		s.update(func() { isFailing = request.URL.Path == s.failingPath })
		if isFailing {
			response.WriteHeader(http.StatusInternalServerError)
			return
		}
		if request.URL.Path == coinListsPath {
			response = countingWriter{response, s}
		}
		handler.ServeHTTP(response, request)
	})
}

type countingWriter struct {
	http.ResponseWriter
	server *testServer
}

func (w countingWriter) Write(content []byte) (int, error) {
	w.server.update(func() { w.server.listBytes += len(content) })
	return w.ResponseWriter.Write(content)
}

func buildState(hasNumber, isFenced bool) (state replica.State) {
	state.Record.Generation, state.HasNumber, state.Fenced = 1, hasNumber, isFenced
	return state
}

// putCoins gives count coins from first the same state on each of servers.
func putCoins(servers []*testServer, first, count int, state replica.State) {
	for _, s := range servers {
		for offset := range count {
			s.coins.Put(coin.ID(first+offset), state)
		}
	}
}

func (f *testFleet) takeListBytes() (total int) {
	for _, s := range f.servers {
		s.update(func() { total, s.listBytes = total+s.listBytes, 0 })
	}
	return total
}

func TestTotalsMatchACountOfEachCoin(t *testing.T) {
	f, random := startTestFleet(t), rand.New(rand.NewPCG(1, 2))
	var expected FleetStatus
	expected.FewestANs = fleet.ServerCount
	for _, first := range []coin.ID{0, 4000, 1<<16 - 100, 1<<32 - 300} {
		for offset := range coin.ID(300) {
			missingCount, fencedCount := max(random.IntN(16)-5, 0), max(random.IntN(10)-7, 0)
			for rank, index := range random.Perm(fleet.ServerCount) {
				f.servers[index].coins.Put(first+offset, buildState(rank >= missingCount, rank < fencedCount))
			}
			expected.FracturedCoins += min(missingCount, 1)
			expected.FencedCoins += min(fencedCount, 1)
			expected.FewestANs = min(expected.FewestANs, fleet.ServerCount-missingCount)
			if fleet.ServerCount-missingCount < 19 {
				expected.AtRiskCoinIDs = append(expected.AtRiskCoinIDs, uint32(first+offset))
			}
		}
	}
	actual := new(Sampler).Sample(t.Context(), f.description, testTimeout)
	if !actual.IsComplete || actual.FracturedCoins != expected.FracturedCoins || actual.FencedCoins != expected.FencedCoins || actual.FewestANs != expected.FewestANs ||
		actual.AtRiskCoins != len(expected.AtRiskCoinIDs) || !slices.Equal(actual.AtRiskCoinIDs, expected.AtRiskCoinIDs[:maxListedCoins]) {
		t.Errorf("status %+v, expected %+v", actual, expected)
	}
}

func TestTotalsThroughFaults(t *testing.T) {
	f := startTestFleet(t)
	putCoins(f.servers, 0, 2500, buildState(true, false))
	var sampler Sampler
	for _, step := range []struct {
		name                           string
		change                         func()
		expectedCount                  int
		isComplete, isDownloadExpected bool
	}{
		{"one server", func() { putCoins(f.servers[:1], 0, 2000, buildState(false, false)) }, 2000, true, false},
		{"the same coins on two", func() { putCoins(f.servers[1:2], 0, 2000, buildState(false, false)) }, 2000, true, true},
		{"no change", func() {}, 2000, true, false},
		{"other coins on a third", func() { putCoins(f.servers[2:3], 2000, 500, buildState(false, false)) }, 2500, true, true},
		{"no list from the third", func() { f.servers[2].update(func() { f.servers[2].failingPath = coinListsPath }) }, 2000, false, false},
		{"the first two stop", func() { f.servers[0].Close(); f.servers[1].Close() }, 500, false, false},
	} {
		step.change()
		status := sampler.Sample(t.Context(), f.description, testTimeout)
		if listBytes := f.takeListBytes(); status.FracturedCoins != step.expectedCount || status.IsComplete != step.isComplete || (listBytes > 0) != step.isDownloadExpected {
			t.Errorf("%+v: %d fractured coins, complete %t, %d bytes of lists", step, status.FracturedCoins, status.IsComplete, listBytes)
		}
	}
}

func TestCoinsRepairedBetweenDistantSamplesAreNotCounted(t *testing.T) {
	f := startTestFleet(t)
	var sampler Sampler
	putCoins(f.servers, 0, 2000, buildState(true, false))
	putCoins(f.servers[:1], 0, 2000, buildState(false, false))
	sampler.Sample(t.Context(), f.description, testTimeout)
	putCoins(f.servers[:1], 0, 2000, buildState(true, false))
	f.servers[0].Close()
	sampler.sampledAt = sampler.sampledAt.Add(-6 * time.Second)
	if status := sampler.Sample(t.Context(), f.description, testTimeout); status.FracturedCoins != 0 || status.Servers[0].FracturedCoins != 0 {
		t.Errorf("%d fractured coins, %d on the stopped server; expected none", status.FracturedCoins, status.Servers[0].FracturedCoins)
	}
}

func TestOnlyAReturnedServerThatLacksTwoPeersRecordsIsBehind(t *testing.T) {
	summaries := []ServerSummary{
		{generationSum: 1 << 60}, {generationSum: 500, hasJustReturned: true}, {generationSum: 499}, {generationSum: 499, hasJustReturned: true},
	}
	for index := range summaries {
		summaries[index].Server, summaries[index].State = index, StateServing
	}
	markServersBehind(summaries)
	if actual := (&FleetStatus{Servers: summaries}).ListServersBehind(); !slices.Equal(actual, []int{3}) {
		t.Errorf("servers %v are behind, expected [3]", actual)
	}
}

func TestCoinListsHoldOnlyIDs(t *testing.T) {
	f := startTestFleet(t)
	for index, s := range f.servers[:2] {
		state := buildState(true, true)
		state.Record.Generation, state.Record.Tag[0], state.Number[0] = coin.Generation(index+1), byte(index), byte(index)
		putCoins([]*testServer{s}, 5, 10, state)
	}
	if first, second := encodeCoinLists(f.servers[0].coins), encodeCoinLists(f.servers[1].coins); !slices.Equal(first, second) {
		t.Errorf("lists %x and %x differ, expected no dependence on generations, tags or ANs", first, second)
	}
}

func TestProblemsNameTheirCause(t *testing.T) {
	for _, test := range []struct {
		servingCount int
		server       ServerSummary
		expected     string
		isCritical   bool
	}{
		{13, ServerSummary{}, "No quorum", true},
		{14, ServerSummary{}, "No spare server", true},
		{18, ServerSummary{}, "if 5 more fail", true},
		{19, ServerSummary{}, "6 not serving", false},
		{25, ServerSummary{State: StateServing, LivePeers: 24}, "[0] do not use this program's wire version", true},
		{25, ServerSummary{State: StateServing, LivePeers: 12, WireVersion: wire.Version}, "hears only 12 of the 24", false},
		{25, ServerSummary{RollbackConflicts: 1, FencedCoins: 1}, "Rollback bound exceeded", true},
		{25, ServerSummary{RollbackConflicts: 1, HasConflict: true}, "Servers disagree", true},
		{25, ServerSummary{AddressError: "\x1b[2J"}, `address: "\x1b[2J"`, true},
	} {
		status := &FleetStatus{ServingCount: test.servingCount, Quorum: 14, SafeANCount: 19, IsComplete: true, Servers: make([]ServerSummary, fleet.ServerCount)}
		status.Servers[0] = test.server
		if actual := listProblems(status); len(actual) != 1 || !strings.Contains(actual[0].Text, test.expected) || actual[0].IsCritical != test.isCritical {
			t.Errorf("%+v: problems %+v", test, actual)
		}
	}
}

func TestProbesReportAClosedPort(t *testing.T) {
	f := startTestFleet(t)
	for _, stopped := range f.servers[:21] {
		stopped.Close()
	}
	if actual := RequestProbes(t.Context(), f.description, 24); actual.AddressError != "" || actual.Fleet == "" {
		t.Errorf("probe of a running server is %+v, expected an answer without an error", actual)
	}
	if actual := RequestProbes(t.Context(), f.description, 0); !strings.Contains(actual.AddressError, f.description.Servers[0].Address) {
		t.Errorf("probe of a stopped server is %+v, expected an error with its address", actual)
	}
}
