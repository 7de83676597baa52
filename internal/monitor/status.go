// Package monitor is the read-only view of running servers: each server's
// status and Prometheus metrics, the status of a whole fleet, and the
// web page that shows it. Nothing in it holds a secret or changes a server.
package monitor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/transport"
)

// State is a server's stage of start-up, or its fault.
type State string

// The states, in order. The last three are the names of server.Phase.
const (
	// StateUnreachable appears only in a FleetStatus.
	StateUnreachable State = "unreachable"
	// StateStalled means that a sync has not returned for seconds, so the server acknowledges nothing.
	StateStalled State = "stalled"
	// StateLoading means that the process is reading its data directory.
	StateLoading     State = "loading"
	StateIncarnation State = "incarnation"
	StateCatchUp     State = "catch_up"
	StateServing     State = "serving"
)

// statusStates lists the values of Status.State.
var statusStates = []State{StateStalled, StateLoading, StateIncarnation, StateCatchUp, StateServing}

const (
	statusPath    = "/status.json"
	maxStatusSize = 64 << 10
)

// Status is what one server process says about itself.
type Status struct {
	Fleet   string `json:"fleet"`
	Server  int    `json:"server"`
	Version string `json:"version"`
	State   State  `json:"state"`
	// WireVersion is absent before version 3.
	WireVersion int `json:"wire_version"`
	// FleetSequence is the sequence number of the server's fleet file.
	FleetSequence int `json:"fleet_sequence"`
	// Time is the server's wall clock, which the protocol does not use.
	Time           time.Time `json:"time"`
	UptimeSeconds  float64   `json:"uptime_seconds"`
	ProcessID      int       `json:"process_id"`
	CPUSeconds     float64   `json:"cpu_seconds"`
	PeakRSSBytes   int64     `json:"peak_rss_bytes"`
	ConnectedPeers int       `json:"connected_peers"`
	WalletStreams  int       `json:"wallet_streams"`
	PeerQueueBytes int64     `json:"peer_queue_bytes"`
	// ContactSeconds is the time since the server last started, resumed or regained a quorum.
	ContactSeconds float64 `json:"contact_seconds"`
	// SnapshotAgeSeconds is nil if no snapshot of the data directory was ever written.
	SnapshotAgeSeconds *float64 `json:"snapshot_age_seconds,omitempty"`
	// IsStoreDamaged means that this process dropped damaged data when it started, or that a snapshot found some.
	IsStoreDamaged bool `json:"is_store_damaged,omitempty"`
	// IsCheckpointFailing means that the latest checkpoint has failed.
	IsCheckpointFailing bool `json:"is_checkpoint_failing,omitempty"`
	// IsSnapshotFailing means that the latest snapshot of this process has failed or stalled.
	IsSnapshotFailing bool `json:"is_snapshot_failing,omitempty"`
	// DisconnectedRelays are the server's relays that have connected to this process, lack a link, and announced no stop.
	DisconnectedRelays []RelaySummary `json:"disconnected_relays,omitempty"`
	// AddressError says why peers cannot connect to the server's published addresses.
	AddressError string `json:"address_error,omitempty"`
	// UnservedIPs holds the addresses of the server's host name that its machine lacks.
	UnservedIPs []netip.Addr `json:"unserved_ips,omitempty"`
	// DuplicateHosts maps each server whose identity several processes use, this one included, to their IP addresses.
	DuplicateHosts map[int][]string `json:"duplicate_hosts,omitempty"`
	// LatestIncarnations holds the latest IDs of each server for which this one vouches. It is nil in StateLoading.
	LatestIncarnations map[int][]IncarnationID `json:"latest_incarnations"`

	WalletTraffic transport.Stats `json:"wallet_traffic"`
	PeerTraffic   transport.Stats `json:"peer_traffic"`
	// Node is zero in StateLoading.
	Node server.Status `json:"node"`
}

// FetchStatus returns the status of the server whose status listener is at address.
func FetchStatus(ctx context.Context, address string) (*Status, error) {
	status := new(Status)
	if err := fetchJSON(ctx, address, statusPath, status); err != nil {
		return nil, err
	}
	return status, nil
}

func fetchJSON(ctx context.Context, address, path string, value any) error {
	return fetchResource(ctx, address, path, "", func(response *http.Response) error {
		return json.NewDecoder(io.LimitReader(response.Body, maxStatusSize)).Decode(value)
	})
}

// fetchResource calls decode with the response for path, unless knownETag is not empty and still current.
func fetchResource(ctx context.Context, address, path, knownETag string, decode func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, (&url.URL{Scheme: "http", Host: address}).String()+path, nil)
	if err != nil {
		return err
	}
	if knownETag != "" {
		request.Header.Set("If-None-Match", knownETag)
	}
	response, err := sendStatusRequest(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotModified && knownETag != "" {
		return nil
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status listener %s answered HTTP %d, expected 200", address, response.StatusCode)
	}
	if err := decode(response); err != nil {
		return fmt.Errorf("decode %s of %s: %w", path, address, err)
	}
	return nil
}

// describeNetworkError returns the cause of err without the address. A failed lookup is named as such.
func describeNetworkError(err error) string {
	if lookup, isLookupError := errors.AsType[*net.DNSError](err); isLookupError {
		return lookup.Error()
	}
	if timeout, isNetworkError := errors.AsType[net.Error](err); isNetworkError && timeout.Timeout() {
		return "timeout"
	}
	if operation, isOperationError := errors.AsType[*net.OpError](err); isOperationError {
		return operation.Err.Error()
	}
	return err.Error()
}

func formatFleetID(description *fleet.Fleet) string { return fmt.Sprintf("%x", description.ID) }
