package group

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// pageSize is the number of coins that are read from the accounts at once.
	pageSize = 1 << 15
	// maxPendingCoins bounds the unfinished coins of all targets that make progress, to about 200 MB with their fixes.
	// Any other target has one page.
	maxPendingCoins = 1 << 19
)

// hasRoom reports whether more coins may wait for target.
func (g *Group) hasRoom(target coin.ServerIndex) bool {
	s, limit := &g.servers[target], pageSize
	if progressing := g.GetProgressingTargets(); progressing.Has(target) {
		limit = max(maxPendingCoins/progressing.Len(), pageSize)
	}
	return s.sweptCount+s.submittedCount < limit
}

// listNextPage reads a page of a sweep or a scan, unless one is being read. The servers take turns.
func (g *Group) listNextPage() {
	for range g.engine.Size {
		if g.isListing || !g.engine.IsStarted {
			return
		}
		g.lastListed = (g.lastListed + 1) % int(g.engine.Size)
		target := coin.ServerIndex(g.lastListed)
		switch s := &g.servers[target]; {
		case !g.hasRoom(target):
		case s.IsSweeping && !s.isSweepListed:
			g.listSweepPage(target)
		case s.isScanDue || s.scan != nil:
			g.listScanPage(target)
		}
	}
}

// readPage reads a page of selection or, if that is nil, of a new one from selectCoins. It calls then with
// the selection, which is nil after an error, and with the coins, of which there are none at its end.
func (g *Group) readPage(
	selection Selection, selectCoins func() (Selection, error), size int, then func(Selection, []ledger.HeldCoin),
) {
	var coins []ledger.HeldCoin
	g.useStorage(func() (err error) {
		if selection == nil {
			selection, err = selectCoins()
			if err != nil {
				return err
			}
		}
		coins, err = selection.Next(size)
		return err
	}, func(isDone bool) {
		if !isDone {
			selection, coins = nil, nil
		}
		then(selection, coins)
	})
}

func (g *Group) listSweepPage(target coin.ServerIndex) {
	s := &g.servers[target]
	horizon, recoveryCount := s.Horizon, s.recoveryCount
	g.isListing = true
	selectCoins := func() (_ Selection, err error) {
		// An account may be saving a coin on a reply from before the recovery. Once it
		// has released its lock, that coin is in its store, and it takes no further such reply.
		//safeguard:drop host-selects-after-account-locks
		g.accounts.AwaitUnlocks()
		//safeguard:drop host-selects-after-sync
		err = g.accounts.Sync()
		return g.accounts.SelectCoins(horizon), err
	}
	g.readPage(s.sweep, selectCoins, pageSize, func(selection Selection, coins []ledger.HeldCoin) {
		g.isListing = false
		//safeguard:true host-recovery-restarts-listing
		if recoveryCount == s.recoveryCount {
			s.sweep, s.isSweepListed = selection, selection != nil && len(coins) == 0
			if s.isSweepListed {
				s.sweep = nil
			}
			g.addListedCoins(coins, func(held *ledger.HeldCoin, listed *pendingCoin) {
				if held.Stamps.IsAtRisk(target, horizon) {
					listed.swept = listed.swept.With(target)
				}
			})
		}
		g.listNextPage()
	})
}

func (g *Group) listScanPage(target coin.ServerIndex) {
	s := &g.servers[target]
	g.isListing, s.isScanDue = true, s.isScanDue && s.scan != nil
	selectCoins := func() (Selection, error) {
		err := g.accounts.Sync()
		return g.accounts.SelectUnconfirmed(), err
	}
	g.readPage(s.scan, selectCoins, pageSize, func(selection Selection, coins []ledger.HeldCoin) {
		g.isListing, s.scan, s.isScanDue = false, selection, s.isScanDue || selection == nil
		if len(coins) == 0 {
			s.scan = nil
		}
		g.addListedCoins(coins, func(held *ledger.HeldCoin, listed *pendingCoin) {
			listed.submitted = held.UnconfirmedServers & quorum.Set(0).With(target)
		})
		g.listNextPage()
	})
}

// addListedCoins adds those of coins to which setTargets gives a target.
func (g *Group) addListedCoins(coins []ledger.HeldCoin, setTargets func(*ledger.HeldCoin, *pendingCoin)) {
	var added [coin.MaxServers][]coin.ID
	view := g.GetView()
	for index := range coins {
		held := &coins[index]
		listed := pendingCoin{
			generation: held.Generation, memo: held.Memo, account: held.Account, isSent: held.IsSent,
			unconfirmed: held.UnconfirmedServers | view.FindServersAtRisk(held.Stamps),
		}
		setTargets(held, &listed)
		g.addCoin(&added, held.Coin, listed)
	}
	g.scheduleAdded(&added)
}
