package walletmodel_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/lodestone/wallet"
)

const (
	// The parties are the host's accounts, and then the single wallet.
	accountCount, partyCount = 3, 4
	// A party has coins of largeValue and of 1, so that most amounts need change.
	largeValue = 1000
)

// party is a hosted or single wallet, and the books that its caller keeps.
type party struct {
	index        int
	installation *installation
	accountID    string
	// amount is the balance at the start of the round.
	amount int
	// lastID is the newest operation of the earlier rounds.
	lastID            wallet.OperationID
	restoreID         wallet.RestoreID
	mayCloseWithCoins atomic.Bool
	// eventAmounts has the balance change of each operation's latest event.
	eventAmounts map[wallet.OperationID]int
}

func (p *party) String() string {
	if p.accountID == "" {
		return "wallet"
	}
	return p.accountID
}

// findWallet returns the wallet on which a caller makes a request with key.
func (p *party) findWallet(key string) (*wallet.Wallet, error) {
	if single, isSingle := p.installation.program.(*wallet.Wallet); isSingle {
		return single, nil
	}
	return p.installation.getHost().WalletForRepeat(p.accountID, key)
}

// getWallet returns the wallet that has the party's coins, also after a closure. No fault may be armed.
func (p *party) getWallet() *wallet.Wallet {
	w, err := p.findWallet("")
	if errors.Is(err, wallet.ErrAccountClosed) {
		w, err = p.installation.getHost().ClosedAccount(p.accountID)
	}
	p.installation.world.requireSuccess(p, err)
	return w
}

func (p *party) getRestoreID() wallet.RestoreID { return p.getWallet().Gap().RestoreID }

func (p *party) isClosed() bool {
	_, err := p.findWallet("")
	return errors.Is(err, wallet.ErrAccountClosed)
}

// world is a host and a single wallet, on which the rounds of one seed run.
type world struct {
	*sweep
	t         *testing.T
	ctx       context.Context
	directory string
	injector  injector
	// isRunning means that a program that is opened gets its background work.
	isRunning     bool
	installations [2]*installation
	parties       [partyCount]*party
	keyCount      int
	backupMutex   sync.Mutex

	// The fields below belong to the round.
	roundRandom *rand.Rand
	actions     []*action
	payments    []*issuedPayment
	log         []string
	// hasLostAnswer means that a failed commit may have been the report of a request without a key.
	hasLostAnswer bool
}

func (w *world) logf(format string, arguments ...any) {
	w.log = append(w.log, fmt.Sprintf(format, arguments...))
}

func (w *world) fail(format string, arguments ...any) {
	w.t.Helper()
	w.t.Fatalf("%s\nrepeat with -run '^%s$' -seed %d -sweeps 1; the round was:\n\t%s", fmt.Sprintf(format, arguments...),
		strings.Split(w.t.Name(), "/")[0], w.seed, strings.Join(w.log, "\n\t"))
}

func (w *world) requireSuccess(subject any, err error) {
	w.t.Helper()
	if err != nil {
		w.fail("%v: %v", subject, err)
	}
}

// repeatAfterFault calls run until it succeeds. Only an injected fault may fail it.
func (w *world) repeatAfterFault(subject string, run func() error) {
	w.t.Helper()
	err := run()
	if errors.Is(err, errInjected) && !errors.Is(err, wallet.ErrCorrupt) {
		w.logf("%s: %v", subject, err)
		w.injector.endOutage()
		err = run()
	}
	w.requireSuccess(subject, err)
}

// createWorld returns a world with empty wallets.
func (s *sweep) createWorld(t *testing.T) *world {
	w := &world{sweep: s, t: t, ctx: t.Context(), directory: t.TempDir()}
	host, single := &installation{world: w, isHost: true}, &installation{world: w}
	w.installations = [...]*installation{host, single}
	if s.createDatabase != nil {
		host.options.Database = s.createDatabase()
	}
	host.changeDirectory()
	single.changeDirectory()
	must(0, must(wallet.CreateHost(w.ctx, host.directory, s.servers.Description, host.options)).Close())
	must(0, must(wallet.Create(w.ctx, single.directory, s.servers.Description, single.options)).Close())
	host.restart()
	single.restart()
	for index := range accountCount {
		w.createAccount(index)
	}
	w.parties[accountCount] = &party{index: accountCount, installation: single, eventAmounts: map[wallet.OperationID]int{}}
	return w
}

func (w *world) createAccount(index int) {
	w.keyCount++
	p := &party{
		index: index, installation: w.installations[0], accountID: fmt.Sprintf("account-%d.%d", index, w.keyCount),
		eventAmounts: map[wallet.OperationID]int{},
	}
	account, err := p.installation.getHost().CreateWallet(w.ctx, p.accountID)
	w.requireSuccess(p, err)
	_, err = account.ResumeRestore(w.ctx, nil)
	w.requireSuccess(p, err)
	w.parties[index], p.restoreID = p, account.Gap().RestoreID
}

func (w *world) close() {
	w.injector.disarm()
	for _, n := range w.installations {
		installations.Delete(n.directory)
		n.close()
	}
}

// fundParties replaces the closed accounts, and gives each party its coins for a round.
func (w *world) fundParties() {
	for index, p := range w.parties {
		isClosed := p.isClosed()
		// A party with one coin has no change, and is empty during its transfer.
		largeCount, smallCount := 4, 12
		if index == w.oneCoinIndex {
			largeCount, smallCount = 1, 0
		} else if w.hasLargePayments && index == w.focusIndex {
			smallCount += largePaymentSize
		}
		if p.amount > 0 && (isClosed || smallCount == 0 && p.amount != largeValue) {
			sent, err := p.getWallet().Send(w.ctx, wallet.SendRequest{Amount: p.amount})
			w.requireSuccess(fmt.Sprint("payout of ", p), err)
			w.requireSuccess(fmt.Sprint("payout of ", p), w.collectPayment(sent.Payment).Err())
			must(p.getWallet().Check(w.ctx, wallet.CheckRequest{}))
			p.amount = 0
		}
		if isClosed {
			w.createAccount(index)
		}
		counts := map[int]int{}
		for _, item := range must(w.parties[index].getWallet().Coins(wallet.CoinQuery{})).Coins {
			counts[max(item.Value, 1)]++
		}
		if amount := largeValue*max(largeCount-counts[largeValue], 0) + max(smallCount-counts[1], 0); amount > 0 {
			ctx, cancel := context.WithTimeout(w.ctx, callTimeout)
			result, err := w.parties[index].getWallet().Receive(ctx, wallet.ReceiveRequest{Payment: w.withdrawCoins(ctx, amount)})
			cancel()
			w.requireSuccess(fmt.Sprint("funding of ", w.parties[index]), errors.Join(err, result.Err()))
			w.parties[index].amount += amount
		}
	}
}

func (w *world) collectPayment(payment *wallet.Payment) wallet.TransferResult {
	ctx, cancel := context.WithTimeout(w.ctx, callTimeout)
	defer cancel()
	result, err := w.collector.Receive(ctx, wallet.ReceiveRequest{Payment: payment})
	if err != nil || result.Pending+result.Invalid > 0 {
		w.fail("the collector's receive gives %+v and the error %v", result, err)
	}
	return result
}
