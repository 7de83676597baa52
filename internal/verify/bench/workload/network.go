package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

const maxRoundTrip Milliseconds = 60000

// Network describes what happens to each wallet message.
type Network struct {
	RoundTrip   Milliseconds `json:"rtt_ms"`
	Jitter      Milliseconds `json:"jitter_ms"`
	RequestLoss float64      `json:"request_loss"`
	ReplyLoss   float64      `json:"reply_loss"`
	Duplicate   float64      `json:"duplicate"`
}

// GetMaxRoundTrip returns the longest delay that n adds to a request and its reply.
func (n Network) GetMaxRoundTrip() time.Duration { return (n.RoundTrip + 2*n.Jitter).Duration() }

// DrawDelay returns the delay of one message. It is not seeded, since the messages depend on the timing of a run.
func (n Network) DrawDelay() time.Duration {
	return (n.RoundTrip/2 + n.Jitter*Milliseconds(rand.Float64())).Duration()
}

// DrawCopyCount returns how often a message with the probability loss arrives. It is not seeded.
func (n Network) DrawCopyCount(loss float64) int {
	switch {
	case loss > 0 && rand.Float64() < loss:
		return 0
	case n.Duplicate > 0 && rand.Float64() < n.Duplicate:
		return 2
	}
	return 1
}

// Regions adds round trips to those of the Network. The zero value adds none.
type Regions struct {
	ServerCounts     []int            `json:"server_counts"`
	WalletRoundTrips []Milliseconds   `json:"wallet_rtt_ms"`
	PeerRoundTrips   [][]Milliseconds `json:"peer_rtt_ms"`
}

func (r Regions) validate() error {
	if r.ServerCounts == nil && r.WalletRoundTrips == nil && r.PeerRoundTrips == nil {
		return nil
	}
	var problems []error
	checkLength := func(field string, length int) {
		if length != len(r.ServerCounts) {
			problems = append(problems, fmt.Errorf("%s has %d elements, expected %d, as regions.server_counts has",
				field, length, len(r.ServerCounts)))
		}
	}
	checkRow := func(field string, roundTrips []Milliseconds) {
		checkLength(field, len(roundTrips))
		for _, roundTrip := range roundTrips {
			problems = append(problems, checkRange("an element of "+field, roundTrip, 0, maxRoundTrip))
		}
	}
	serverCount := 0
	for _, count := range r.ServerCounts {
		serverCount += count
		problems = append(problems, checkRange("an element of regions.server_counts", count, 0, coin.MaxServers))
	}
	if serverCount != coin.MaxServers {
		problems = append(problems,
			fmt.Errorf("the sum of regions.server_counts is %d, expected %d", serverCount, coin.MaxServers))
	}
	checkRow("regions.wallet_rtt_ms", r.WalletRoundTrips)
	checkLength("regions.peer_rtt_ms", len(r.PeerRoundTrips))
	for index, row := range r.PeerRoundTrips {
		checkRow(fmt.Sprintf("regions.peer_rtt_ms[%d]", index), row)
	}
	return errors.Join(problems...)
}

// findRegion returns the index of the region of server. r must be valid and not zero.
func (r Regions) findRegion(server coin.ServerIndex) (region int) {
	for end := r.ServerCounts[0]; int(server) >= end; end += r.ServerCounts[region] {
		region++
	}
	return region
}

// GetWalletNetwork returns the Network between the wallets and server, with the round trip of its region.
func (w *Workload) GetWalletNetwork(server coin.ServerIndex) Network {
	network := w.Network
	if len(w.Regions.ServerCounts) > 0 {
		network.RoundTrip += w.Regions.WalletRoundTrips[w.Regions.findRegion(server)]
	}
	return network
}

// GetSlowestNetwork returns the Network between the wallets and the most distant region.
func (w *Workload) GetSlowestNetwork() Network {
	network := w.Network
	if len(w.Regions.ServerCounts) > 0 {
		network.RoundTrip += slices.Max(w.Regions.WalletRoundTrips)
	}
	return network
}

// GetPeerDelay returns the time that a message takes from the server sender to the server receiver.
func (w *Workload) GetPeerDelay(sender, receiver coin.ServerIndex) time.Duration {
	roundTrip := w.Network.RoundTrip
	if r := w.Regions; len(r.ServerCounts) > 0 {
		roundTrip += r.PeerRoundTrips[r.findRegion(sender)][r.findRegion(receiver)]
	}
	return roundTrip.Duration() / 2
}
