package monitor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/transport"
)

const (
	probePath    = "/probe.json"
	probeTimeout = 3 * time.Second
	// probeLifetime is how long a probe's result is reused, however many ask.
	probeLifetime = time.Second
	// probingPeerCount is how many peers a server asks at once.
	probingPeerCount   = 3
	probeDatagramCount = 2
)

// Probe is how one server sees another. A server cannot test its own address:
// its firewall and its hosts file treat it differently from other machines.
type Probe struct {
	// Fleet and Observer identify the server that made the probe.
	Fleet    string `json:"fleet"`
	Observer int    `json:"observer"`
	// AddressError says why a TCP connection to the wallet or peer address failed.
	AddressError string `json:"address_error,omitempty"`
	// DuplicateHosts holds the IP addresses of the processes with the server's identity, if there are several.
	DuplicateHosts []string `json:"duplicate_hosts,omitempty"`
}

// probeHandler connects only to addresses of its own fleet file.
type probeHandler struct {
	source  Source
	results [fleet.ServerCount]cachedResponse[[]byte]
}

func (h *probeHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	servers := h.source.GetFleet().Servers
	index, err := strconv.Atoi(request.URL.Query().Get("server"))
	if err != nil || index < 0 || index >= len(servers) {
		http.Error(response, fmt.Sprintf("invalid parameter server, expected 0 to %d", len(servers)-1), http.StatusBadRequest)
		return
	}
	writeJSON(response, h.results[index].get(func() ([]byte, time.Duration) {
		status := h.source.GetStatus()
		probe := Probe{Fleet: status.Fleet, Observer: status.Server, DuplicateHosts: status.DuplicateHosts[index]}
		var dialer transport.Dialer // A probe also tests the name, so it uses no earlier lookup.
		sendProbeDatagrams(&dialer, servers[index].Address)
		for _, address := range []string{servers[index].Address, servers[index].PeerAddress} {
			err := probeStream(&dialer, address)
			if err != nil {
				probe.AddressError = fmt.Sprintf("server %d cannot connect to %s: %s", status.Server, address, describeNetworkError(err))
				break
			}
		}
		return encodeJSON(probe), probeLifetime
	}))
}

// probeStream connects to address and disconnects. probeTimeout starts after the lookup.
func probeStream(dialer *transport.Dialer, address string) error {
	_, _ = dialer.Resolve(context.Background(), address) // DialContext reports the error.
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		_ = connection.Close()
	}
	return err
}

// sendProbeDatagrams sends datagrams that get no reply to each IP address of address.
// The probed server checks that it receives any.
func sendProbeDatagrams(dialer *transport.Dialer, address string) {
	destinations, _ := dialer.Resolve(context.Background(), address) // probeStream reports the error.
	for _, destination := range destinations {
		socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
		if err != nil {
			continue // This machine may lack the address family.
		}
		for range probeDatagramCount {
			_, _ = socket.Write([]byte{0})
		}
		_ = socket.Close()
	}
}

// RequestProbes asks random peers to probe server self, and combines their answers.
// AddressError is set only if none of those that answered could connect. The result is zero if none answered.
func RequestProbes(ctx context.Context, description *fleet.Fleet, self int) *Probe {
	peers := slices.DeleteFunc(rand.Perm(len(description.Servers)), func(peer int) bool { return peer == self })
	for group := range slices.Chunk(peers, probingPeerCount) {
		probes := make([]*Probe, len(group))
		var requests sync.WaitGroup
		for index, peer := range group {
			requests.Go(func() {
				ctx, cancel := startTimeout(ctx, description.Servers[peer].StatusAddress, 3*probeTimeout)
				defer cancel()
				probe, startedAt := new(Probe), time.Now()
				err := fetchJSON(ctx, description.Servers[peer].StatusAddress, fmt.Sprintf("%s?server=%d", probePath, self), probe)
				// The answer's own round trip may then exceed probeTimeout, so a failed connection proves nothing.
				isInconclusive := probe.AddressError != "" && time.Since(startedAt) >= 2*probeTimeout
				if err == nil && !isInconclusive && probe.Observer == peer && probe.Fleet == formatFleetID(description) {
					probes[index] = probe
				}
			})
		}
		requests.Wait()
		if probes = slices.DeleteFunc(probes, func(probe *Probe) bool { return probe == nil }); len(probes) > 0 {
			return combineProbes(probes)
		}
	}
	return new(Probe)
}

func combineProbes(probes []*Probe) *Probe {
	combined := probes[0]
	for _, probe := range probes[1:] {
		if probe.AddressError == "" {
			combined.AddressError = ""
		}
		if len(probe.DuplicateHosts) > 0 {
			combined.DuplicateHosts = probe.DuplicateHosts
		}
	}
	return combined
}
