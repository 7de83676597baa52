package monitor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// ServerSummary is one row of a FleetReport.
type ServerSummary struct {
	Server  int    `json:"server"`
	Address string `json:"address"`
	State   State  `json:"state"`
	// Error says why State is StateUnreachable.
	Error   string `json:"error,omitempty"`
	Version string `json:"version"`
	Epoch   string `json:"epoch"`
	// CatchUpProgress runs from 0 to 1 in StateCatchUp.
	CatchUpProgress float64 `json:"catch_up_progress"`
	Coins           int     `json:"coins"`
	// FracturedCoins are those whose record the server holds without an AN.
	FracturedCoins int     `json:"fractured_coins"`
	FencedCoins    int     `json:"fenced_coins"`
	LivePeers      int     `json:"live_peers"`
	UptimeSeconds  float64 `json:"uptime_seconds"`
}

// FleetReport is the state of every server at one moment.
type FleetReport struct {
	Fleet        string    `json:"fleet"`
	Time         time.Time `json:"time"`
	ServingCount int       `json:"serving_count"`
	Quorum       int       `json:"quorum"`
	// FracturedCoins and FencedCoins are sums over the reachable servers.
	FracturedCoins int `json:"fractured_coins"`
	FencedCoins    int `json:"fenced_coins"`
	// HealRate, in coins a second, and SecondsLeft are set by a History while FracturedCoins falls.
	HealRate    float64         `json:"heal_rate,omitempty"`
	SecondsLeft float64         `json:"seconds_left,omitempty"`
	Servers     []ServerSummary `json:"servers"`

	serving quorum.Set
}

// FetchFleetReport asks every server of description at once. A server that has
// not answered within timeout is StateUnreachable.
func FetchFleetReport(ctx context.Context, description *fleet.Fleet, timeout time.Duration) *FleetReport {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	report := &FleetReport{
		Fleet: formatFleetID(description), Time: time.Now(), Quorum: description.Size().Quorum(),
		Servers: make([]ServerSummary, len(description.Servers)),
	}
	var requests sync.WaitGroup
	for index, server := range description.Servers {
		requests.Go(func() { report.Servers[index] = fetchSummary(ctx, report.Fleet, index, server) })
	}
	requests.Wait()
	for index, summary := range report.Servers {
		report.FracturedCoins += summary.FracturedCoins
		report.FencedCoins += summary.FencedCoins
		if summary.State == StateServing {
			report.serving = report.serving.With(coin.ServerIndex(index))
		}
	}
	report.ServingCount = report.serving.Len()
	return report
}

func fetchSummary(ctx context.Context, fleetID string, index int, server fleet.Server) ServerSummary {
	summary := ServerSummary{Server: index, Address: server.Address, State: StateUnreachable}
	report, err := FetchReport(ctx, server.StatusAddress)
	switch {
	case err != nil:
		summary.Error = describeNetworkError(err)
	case report.Fleet != fleetID || report.Server != index:
		summary.Error = fmt.Sprintf("answered as server %d of fleet %.32q", report.Server, report.Fleet)
	case !slices.Contains([]State{StateLoading, StateIncarnation, StateCatchUp, StateServing}, report.State):
		summary.Error = fmt.Sprintf("unknown state %.32q", report.State)
	default:
		node := &report.Node
		summary.State, summary.Version, summary.UptimeSeconds = report.State, report.Version, report.UptimeSeconds
		summary.Epoch, summary.LivePeers = fmt.Sprintf("%016x", node.Epoch), node.LivePeers.Len()
		summary.Coins, summary.FracturedCoins, summary.FencedCoins = node.Coins.Coins, node.Coins.WithoutNumber, node.Coins.Fenced
		summary.CatchUpProgress = report.getCatchUpProgress()
	}
	return summary
}

func (r *Report) getCatchUpProgress() float64 {
	if r.State == StateServing {
		return 1
	}
	return float64(r.Node.ComparedBlocks) / float64(max(r.Node.TotalBlocks, 1))
}
