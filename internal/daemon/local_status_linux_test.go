package daemon_test

import (
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"testing"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/monitor"
)

// The server is published at 127.0.0.1 and listens at 127.0.0.2, as behind a NAT without hairpinning.
func TestOwnMachineSeesAServerWithoutItsPublishedAddress(t *testing.T) {
	const self = 7
	options := createFleet(t)[self]
	options.ListenHost = "127.0.0.2"
	startServer(t, options)
	_, port, _ := net.SplitHostPort(options.Fleet.Servers[self].StatusAddress)
	bound, boundFleet := options, *options.Fleet
	bound.Fleet, boundFleet.Servers = &boundFleet, slices.Clone(boundFleet.Servers)
	boundFleet.Servers[self].StatusAddress = net.JoinHostPort(options.ListenHost, port)
	waitForState(t, bound, monitor.StateIncarnation)

	for dataDirectory, expected := range map[string]monitor.State{
		options.DataDirectory: monitor.StateIncarnation, t.TempDir(): monitor.StateUnreachable,
	} {
		ctx := daemon.WithLocalServer(t.Context(), options.Fleet, dataDirectory)
		if actual := monitor.FetchSummaries(ctx, options.Fleet, testTimeout)[self]; actual.State != expected {
			t.Errorf("summary %+v beside %s, expected state %s", actual, dataDirectory, expected)
		}
	}

	// The page gives each server a second, which a loaded machine can exceed.
	for attempt := 1; ; attempt++ {
		actual := fetchPageStatus(t, boundFleet.Servers[self].StatusAddress).Servers[self]
		if actual.State == monitor.StateIncarnation {
			break
		}
		if actual.Error != "timeout" || attempt == 10 {
			t.Fatalf("the page has %+v, expected state %s", actual, monitor.StateIncarnation)
		}
	}
}

func fetchPageStatus(t *testing.T, address string) *monitor.FleetStatus {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address + "/fleet.json")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	status := new(monitor.FleetStatus)
	if err := json.NewDecoder(response.Body).Decode(status); err != nil {
		t.Fatal(err)
	}
	return status
}
