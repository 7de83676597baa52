package monitor

import (
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"example.com/lodestone/fleet"
)

// FencedCoin is a coin with the servers on which it is fenced.
type FencedCoin struct {
	Coin    uint32 `json:"coin"`
	Servers []int  `json:"servers"`
}

// FencedReport lists the coins that are fenced on any serving server.
type FencedReport struct {
	// FencedCoins counts them all. Coins holds those with the lowest IDs.
	FencedCoins uint64       `json:"fenced_coins"`
	Coins       []FencedCoin `json:"coins"`
	// MissingServers do not serve, or their list did not arrive.
	MissingServers []int `json:"missing_servers"`
}

// FetchFencedReport returns a report with at most limit coins. Each of its two requests to a server may take timeout.
func FetchFencedReport(ctx context.Context, description *fleet.Fleet, limit int, timeout time.Duration) *FencedReport {
	lists := make([]coinLists, len(description.Servers))
	summaries := fetchFromServing(ctx, description, timeout, func(ctx context.Context, server *ServerSummary) (err error) {
		if server.FencedCoins > 0 {
			lists[server.Server], err = fetchCoinLists(ctx, server.StatusAddress, coinLists{})
		}
		return err
	})
	report, union := &FencedReport{Coins: []FencedCoin{}, MissingServers: []int{}}, roaring.New()
	for index, summary := range summaries {
		if summary.State != StateServing {
			report.MissingServers = append(report.MissingServers, index)
		} else if lists[index].fenced != nil {
			union.Or(lists[index].fenced)
		}
	}
	report.FencedCoins = union.GetCardinality()
	for ids := union.Iterator(); ids.HasNext() && len(report.Coins) < limit; {
		listed := FencedCoin{Coin: ids.Next()}
		for index, list := range lists {
			if list.fenced != nil && list.fenced.Contains(listed.Coin) {
				listed.Servers = append(listed.Servers, index)
			}
		}
		report.Coins = append(report.Coins, listed)
	}
	return report
}
