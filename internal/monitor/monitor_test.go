package monitor

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
)

const testFleetID = "07000000000000000000000000000000"

// startStatusListeners serves one status listener for each of getStatuses, as one fleet.
func startStatusListeners(t *testing.T, metrics *Metrics, getStatuses ...func() *Status) *fleet.Fleet {
	t.Helper()
	description := &fleet.Fleet{ID: fleet.ID{7}, Servers: make([]fleet.Server, len(getStatuses))}
	for index, getStatus := range getStatuses {
		listener := httptest.NewUnstartedServer(NewHandler(Source{Metrics: metrics, GetFleet: func() *fleet.Fleet { return description }, GetStatus: getStatus}))
		defer listener.Start() // Once description is complete.
		t.Cleanup(listener.Close)
		description.Servers[index].StatusAddress = listener.Listener.Addr().String()
	}
	return description
}

func returnStatus(status Status) func() *Status { return func() *Status { return &status } }

func sendRequest(t *testing.T, description *fleet.Fleet, method, path string) (statusCode int, body string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+description.Servers[0].StatusAddress+path, nil)
	response, err := statusClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func TestRoutes(t *testing.T) {
	for _, test := range []struct {
		state        State
		method, path string
		expected     int
	}{
		{StateLoading, "GET", "/healthz", 200}, {StateLoading, "GET", "/readyz", 503}, {StateLoading, "GET", "/metrics", 200},
		{StateStalled, "GET", "/readyz", 503}, {StateCatchUp, "GET", "/readyz", 503}, {StateServing, "GET", "/readyz", 200}, {StateServing, "GET", "/", 200},
		{StateServing, "GET", "/snapshot", 404}, {StateServing, "POST", "/snapshot", 405},
	} {
		description := startStatusListeners(t, NewMetrics(), returnStatus(Status{State: test.state}))
		if actual, _ := sendRequest(t, description, test.method, test.path); actual != test.expected {
			t.Errorf("%s %s in state %s: status %d, expected %d", test.method, test.path, test.state, actual, test.expected)
		}
	}
}

func TestMetricsMatchStatusAlertsAndManual(t *testing.T) {
	status, metrics := Status{State: StateServing, Node: server.Status{Coins: store.Counts{WithoutNumber: 42, Fenced: 3}}}, NewMetrics()
	status.SnapshotAgeSeconds = new(7.0)
	status.Node.Counters.FixResults[replica.ResultTicketExpired] = 5
	metrics.NewObserver().PeerLatency(4, time.Second)
	metrics.NewObserver().TicketAge(2 * time.Second)
	_, body := sendRequest(t, startStatusListeners(t, metrics, returnStatus(status)), "GET", "/metrics")
	_, fleetBody := sendRequest(t, startStatusListeners(t, metrics, returnStatus(status)), "GET", "/metrics/fleet")
	relayResponse := httptest.NewRecorder()
	NewRelayHandler(func() *RelayStatus { return new(RelayStatus) }).
		ServeHTTP(relayResponse, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	body += fleetBody
	relayBody := relayResponse.Body.String()
	for _, expected := range []string{
		"fractured_coins 42", "fenced_coins 3", `fixes_total{result="ticket_expired"} 5`, `state{state="serving"} 1`,
		`state{state="loading"} 0`, `peer_latency_seconds_sum{peer="4"} 1`, "ticket_age_seconds_sum 2",
	} {
		if !strings.Contains(body, "\n"+metricPrefix+expected+"\n") {
			t.Errorf("no sample %s%s", metricPrefix, expected)
		}
	}
	rules, rulesError := os.ReadFile("../../deploy/alerts.yml")
	manual, manualError := os.ReadFile("../../docs/operations.md")
	relayManual, relayManualError := os.ReadFile("../../docs/relays.md")
	if rulesError != nil || manualError != nil || relayManualError != nil {
		t.Fatal(rulesError, manualError, relayManualError)
	}
	for _, name := range regexp.MustCompile(metricPrefix+`\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(body + relayBody) {
			t.Errorf("an alert rule uses %s, which is not exported", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE `+metricPrefix+`(\w+)`).FindAllStringSubmatch(body, -1) {
		if !strings.Contains(string(manual), "`"+match[1]) {
			t.Errorf("docs/operations.md does not list the metric %s", match[1])
		}
	}
	relayPattern := regexp.MustCompile(`# TYPE ` + metricPrefix + `relay_(\w+)`)
	for _, match := range relayPattern.FindAllStringSubmatch(relayBody, -1) {
		if !strings.Contains(string(relayManual), "`"+match[1]) {
			t.Errorf("docs/relays.md does not list the metric %s", match[1])
		}
	}
}

func TestFleetStatusCountsOnlyExpectedServers(t *testing.T) {
	description := startStatusListeners(t, NewMetrics(),
		returnStatus(Status{Fleet: testFleetID, Server: 0, State: StateServing, Node: server.Status{Coins: store.Counts{WithoutNumber: 9}}}),
		returnStatus(Status{Fleet: testFleetID, Server: 1, State: StateCatchUp, Node: server.Status{ComparedBlocks: 1, TotalBlocks: 4}}),
		returnStatus(Status{Fleet: "other", Server: 2, State: StateServing}),
		returnStatus(Status{Fleet: testFleetID, Server: 0, State: StateServing}),
		returnStatus(Status{Fleet: testFleetID, Server: 4, State: "\x1b[2J"}),
	)
	silent := httptest.NewUnstartedServer(nil)
	defer silent.Close()
	description.Servers = append(description.Servers, fleet.Server{Addresses: fleet.Addresses{StatusAddress: silent.Listener.Addr().String()}})
	status := new(Sampler).Sample(t.Context(), description, 2*time.Second)
	if status.ServingCount != 1 || status.FracturedCoins != 9 || status.Servers[1].CatchUpProgress != 0.25 {
		t.Errorf("status %+v, expected 1 serving, 9 fractured and server 1 at 0.25", status)
	}
	for index, expected := range map[int]string{2: `fleet "other"`, 3: "as server 0", 4: `unknown state "\x1b[2J"`, 5: "timeout"} {
		if actual := status.Servers[index]; actual.State != StateUnreachable || !strings.Contains(actual.Error, expected) {
			t.Errorf("server %d is %+v, expected it unreachable with %q", index, actual, expected)
		}
	}
}

func TestPagesShareFleetSamples(t *testing.T) {
	var sampleCount atomic.Int64
	description := startStatusListeners(t, NewMetrics(), func() *Status {
		sampleCount.Add(1)
		return &Status{Fleet: testFleetID, State: StateServing}
	})
	sampleCount.Store(0) // Registering the metrics reads one status, and each sample two.
	start := time.Now()
	var page struct{ History History }
	for range 50 {
		if _, body := sendRequest(t, description, "GET", "/fleet.json"); json.Unmarshal([]byte(body), &page) != nil {
			t.Fatalf("invalid JSON: %s", body)
		}
	}
	if actual, limit := sampleCount.Load(), int64(time.Since(start)/fleetSampleInterval)+1; actual > 2*limit || len(page.History) == 0 {
		t.Errorf("%d reports and %d history entries, expected from 1 to %d", actual, len(page.History), 2*limit)
	}
}

func TestHistoryGivesARateOnlyDuringRepairs(t *testing.T) {
	var history History
	for _, step := range []struct {
		second, fracturedCoins, acceptedFixes int
		state                                 State
		expectedRate                          float64
	}{
		{0, 1000, 0, StateServing, 0}, {1, 900, 100, StateServing, 0}, {2, 600, 400, StateServing, 200},
		{3, 600, 400, StateServing, 0},   // The wallets have stopped repairing.
		{4, 500, 400, StateServing, 0},   // Transfers lowered the count.
		{5, 500, 0, StateUnreachable, 0}, // The server went down with its fractured coins.
		{6, 450, 450, StateServing, 0},
		{100, 400, 500, StateServing, 0}, // Nothing was sampled meanwhile.
		{101, 350, 550, StateServing, 0}, {102, 300, 600, StateServing, 50},
		{103, 0, 900, StateServing, 0}, {1000, 0, 900, StateServing, 0},
	} {
		status := &FleetStatus{Time: time.Unix(int64(step.second), 0), Servers: []ServerSummary{
			{State: step.state, FracturedCoins: step.fracturedCoins, acceptedFixes: uint64(step.acceptedFixes)},
		}}
		history.add(status)
		if status.HealRate != step.expectedRate || history[len(history)-1].FollowsGap != (step.second == 100) {
			t.Errorf("%+v: rate %v, and sample %+v", step, status.HealRate, history[len(history)-1])
		}
	}
	if len(history) != 1 {
		t.Errorf("%d samples, expected only the one of the last ten minutes", len(history))
	}
}

func TestRateIgnoresTheWaitBeforeARepair(t *testing.T) {
	healedCounts := []int{0, 0, 0, 0, 0, 0, 0, 0, 0, 100, 5_000, 55_000, 105_000, 155_000, 205_000, 240_000}
	var history History
	estimateCount := 0
	for index, healedCount := range healedCounts {
		status := &FleetStatus{Time: time.UnixMilli(int64(500 * index)), Servers: []ServerSummary{
			{State: StateServing, FracturedCoins: 240_000 - healedCount, acceptedFixes: uint64(healedCount)},
		}}
		history.add(status)
		// The repair starts after sample 8, and samples are half a second apart.
		if expected := float64(2*healedCount) / float64(index-8); status.HealRate != 0 && status.HealRate != expected {
			t.Errorf("sample %d has rate %v, expected %v", index, status.HealRate, expected)
		}
		if status.HealRate > 0 {
			estimateCount++
		}
	}
	if estimateCount < 3 {
		t.Errorf("%d samples have an estimate, expected at least 3", estimateCount)
	}
}

func TestSlowSyncThresholdEndsABucket(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	threshold := regexp.MustCompile(`sync_duration_seconds_bucket.* > (\S+)`).FindSubmatch(rules)
	if threshold == nil {
		t.Fatalf("alerts.yml has no threshold for the sync duration, with error %v", err)
	}
	_, body := sendRequest(t, startStatusListeners(t, NewMetrics(), returnStatus(Status{State: StateServing})), http.MethodGet, "/metrics")
	if expected := `sync_duration_seconds_bucket{le="` + string(threshold[1]) + `"}`; !strings.Contains(body, expected) {
		t.Errorf("/metrics has no %s", expected)
	}
}

// Queries and ticket checks report from different goroutines. The race detector checks their first reports.
func TestConcurrentPeerLatenciesShareOneSeries(t *testing.T) {
	metrics := NewMetrics()
	observer := metrics.NewObserver()
	var reporters sync.WaitGroup
	for range 2 {
		reporters.Go(func() { observer.PeerLatency(4, time.Second) })
	}
	reporters.Wait()
	_, body := sendRequest(t, startStatusListeners(t, metrics, returnStatus(Status{})), "GET", "/metrics")
	if expected := `peer_latency_seconds_count{peer="4"} 2`; !strings.Contains(body, expected) {
		t.Errorf("no sample %s%s", metricPrefix, expected)
	}
}
