package settle

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// host runs wallets as accounts of one Group. It loads an account on demand, and keeps it loaded.
type host struct {
	// The embedded wallet has no coins or Client. It supplies the Group's clock and network.
	*wallet
	accounts []*wallet
	// state is what the Group has stored.
	state []byte
	// process is nil while the host is down.
	process *hostProcess
}

// hostProcess implements group.Accounts.
type hostProcess struct {
	host  *host
	group *group.Group
}

// addHosts deals the wallets to the hosts of the workload, whose IDs follow the wallets'.
func (w *world) addHosts() {
	for index := range w.workload.Hosts {
		w.hosts = append(w.hosts, &host{wallet: &wallet{world: w, id: uint32(len(w.wallets) + index)}})
	}
	for index, o := range w.wallets {
		o.host, o.isSleeper = w.hosts[w.workload.GetHost(index)], false
		o.host.accounts = append(o.host.accounts, o)
	}
}

func (h *host) start() {
	if h.process != nil {
		return
	}
	h.process = &hostProcess{host: h}
	config := group.Config{Client: h.buildConfig(), Network: h.wallet, Accounts: h.process, State: h.state, WorkerCount: 4}
	copy(config.Handled[:], slices.Repeat([]uint32{1}, int(fleetSize)))
	var err error
	h.process.group, err = group.New(config)
	h.world.requireNoError(err)
	h.process.group.Start()
}

// kill returns the accounts that were loaded.
func (h *host) kill() (loaded []*wallet) {
	if h.process == nil {
		return nil
	}
	process := h.process
	h.process = nil
	for _, o := range h.accounts {
		if o.client != nil {
			o.close()
			loaded = append(loaded, o)
		}
	}
	process.group.Close()
	return loaded
}

// coinSelection implements group.Selection.
type coinSelection []ledger.HeldCoin

func (s *coinSelection) Next(limit int) ([]ledger.HeldCoin, error) {
	page := (*s)[:min(limit, len(*s))]
	*s = (*s)[len(page):]
	return page, nil
}

func (p *hostProcess) selectCoins(isSelected func(*ledger.HeldCoin) bool) group.Selection {
	var selected coinSelection
	for _, o := range p.host.accounts {
		stored := ledger.New()
		for index := range o.entries {
			stored.Apply(&o.entries[index])
		}
		for _, holding := range stored.GetHoldings() {
			if held, isHeld := stored.FindHeldCoin(holding.Coin); isHeld && isSelected(&held) {
				held.Account = o.id
				selected = append(selected, held)
			}
		}
	}
	return &selected
}

func (p *hostProcess) SelectCoins(minStamp replica.Stamp) group.Selection {
	return p.selectCoins(func(held *ledger.HeldCoin) bool {
		held.UnconfirmedServers = 0 // The index of a real host has only stamps.
		return held.GetNewestStamp() >= minStamp
	})
}

// SelectAccountCoins selects nothing, since no workload lasts until an audit is due.
func (*hostProcess) SelectAccountCoins(uint32) group.Selection { return new(coinSelection) }

func (p *hostProcess) SelectUnconfirmed() group.Selection {
	return p.selectCoins(func(held *ledger.HeldCoin) bool { return held.UnconfirmedServers != 0 })
}

func (p *hostProcess) GetSeed(account uint32) coin.Seed { return p.host.world.wallets[account].seed }

func (p *hostProcess) Visit(account uint32, visit func(group.Account)) error {
	if o := p.host.world.wallets[account]; p.host.process == p {
		o.open()
		visit(o.client.AsAccount())
	}
	return nil
}

func (*hostProcess) AwaitUnlocks() {}

func (*hostProcess) Sync() error { return nil }

func (p *hostProcess) StoreState(state []byte) error {
	if p.host.process == p {
		p.host.state = state
	}
	return nil
}

// newAccount returns the Client of o.
func (p *hostProcess) newAccount(o *wallet) *client.Client {
	config := o.buildConfig()
	config.SharesDatagrams = true
	return client.NewAccount(config, p.group, o.id, slices.Values(o.entries))
}
