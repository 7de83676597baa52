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

// FencedStatus lists the coins that are fenced on any serving server.
type FencedStatus struct {
	// FencedCoins counts them all. Coins holds those with the lowest IDs.
	FencedCoins uint64       `json:"fenced_coins"`
	Coins       []FencedCoin `json:"coins"`
	// MissingServers do not serve, or their list did not arrive.
	MissingServers []int `json:"missing_servers"`
}

// FetchFencedStatus returns a status with at most limit coins. Each of its two requests to a server may take timeout.
func FetchFencedStatus(ctx context.Context, description *fleet.Fleet, limit int, timeout time.Duration) *FencedStatus {
	lists := make([]coinLists, len(description.Servers))
	summaries := fetchFromServing(ctx, description, timeout, func(ctx context.Context, server *ServerSummary) (err error) {
		if server.FencedCoins > 0 {
			lists[server.Server], err = fetchCoinLists(ctx, server.StatusAddress, coinLists{})
		}
		return err
	})
	status, union := &FencedStatus{Coins: []FencedCoin{}, MissingServers: []int{}}, roaring.New()
	for index, summary := range summaries {
		if summary.State != StateServing {
			status.MissingServers = append(status.MissingServers, index)
		} else if lists[index].fenced != nil {
			union.Or(lists[index].fenced)
		}
	}
	status.FencedCoins = union.GetCardinality()
	for ids := union.Iterator(); ids.HasNext() && len(status.Coins) < limit; {
		listed := FencedCoin{Coin: ids.Next()}
		for index, list := range lists {
			if list.fenced != nil && list.fenced.Contains(listed.Coin) {
				listed.Servers = append(listed.Servers, index)
			}
		}
		status.Coins = append(status.Coins, listed)
	}
	return status
}
