package operation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// idleDriver implements client.Driver. It stores nothing, sends nothing, and fires no timer.
type idleDriver struct{}

func (idleDriver) Now() time.Duration                           { return 0 }
func (idleDriver) Send(coin.ServerIndex, []byte, bool)          {}
func (idleDriver) Append([]client.Entry, func(error))           {}
func (idleDriver) AfterFunc(time.Duration, func()) client.Timer { return idleDriver{} }
func (idleDriver) Stop() bool                                   { return true }

func TestRotateTakesNoCoinThatHasChangedSinceItsPlan(t *testing.T) {
	held := []coin.Version{{Coin: 7, Generation: 2}}
	reserve := func(locked client.Locked) {
		offer := client.Offer{Version: coin.Version{Coin: 8, Generation: 1}, Tokens: make([]coin.SpendToken, coin.MaxServers)}
		locked.ReceiveReserving([]client.Offer{offer}, held, client.Requester{}, 0, func([]client.TransferResult, error) {})
	}
	for name, changeCoin := range map[string]func(*client.Client){
		"reserved": func(c *client.Client) { c.RunLocked(reserve) },
		"sent as change": func(c *client.Client) {
			c.RunLocked(reserve)
			c.RunLocked(func(locked client.Locked) { _ = locked.EndReservations(held, nil) }) // c is open.
		},
		"restored": func(c *client.Client) { c.BeginGap(1, ledger.CauseUnexplainedTransfer) },
	} {
		for _, ids := range [][]coin.ID{nil, {7}} {
			config := client.Config{Fleet: &client.Fleet{Size: coin.MaxServers}, Driver: idleDriver{}}
			c := client.New(config, slices.Values([]client.Entry{{Kind: client.EntrySaved, Version: held[0]}}))
			var machine Machine
			machine.Init(c, nil)
			rotate := machine.Start(Request{Kind: KindRotate, IDs: ids}, nil)
			coins, err := rotate.planCoins()
			if err != nil || len(coins) != 1 {
				t.Fatalf("the plan is %v with error %v, expected one coin", coins, err)
			}
			changeCoin(c)
			c.RunLocked(func(locked client.Locked) { _, _, err = rotate.selectOpenOffers(locked, coins) })
			if !errors.Is(err, errStalePlan) {
				t.Errorf("%s, IDs %v: error is %v, expected %v", name, ids, err, errStalePlan)
			}
		}
	}
}
