package client

import (
	"iter"

	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// NewAccount is New for the account with the given number in a host. It leaves polls, horizons, repairs and audits to g.
func NewAccount(config Config, g *group.Group, number uint32, entries iter.Seq[Entry]) *Client {
	c := New(config, entries)
	c.engine.Ledger.FollowHost(g.GetViewPointer())
	c.repairs.JoinGroup(g, number)
	return c
}

// AsAccount returns c, which is from NewAccount, as its Group sees it.
func (c *Client) AsAccount() group.Account { return (*account)(c) }

// account implements group.Account.
type account Client

func (a *account) runIfOpen(run func()) {
	a.engine.Lock()
	defer a.engine.Unlock()
	if a.engine.GetCloseError() == nil {
		run()
	}
}

func (a *account) ConfirmRepairs(confirmation repair.Confirmation) {
	a.runIfOpen(func() { a.repairs.ConfirmRepairs(confirmation) })
}

func (a *account) RecheckCoins(versions []coin.Version, servers quorum.Set, areSpent bool) {
	a.runIfOpen(func() { a.repairs.RecheckCoins(versions, servers, areSpent) })
}
