package simulator

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

const operationTimeout = 3 * time.Second

// beginOperation calls begin with the client, unless the wallet is down. The
// operation passes its outcome to finish, which ignores a client that has crashed.
func (a *wallet) beginOperation(begin func(c *client.Client, finish func(outcome string, err error) bool)) {
	run := a.run
	if a.outcome = ""; run == nil {
		return
	}
	begin(run.client, func(outcome string, err error) bool {
		if !run.isRunning() {
			return false
		}
		if err != nil {
			outcome = "error: " + err.Error()
		}
		a.outcome = outcome
		a.world.logf("%v outcome: %s", a.index, outcome)
		return err == nil
	})
}

// send hands the spend tokens of ids to payee, which receives them at once.
func (a *wallet) send(ids []coin.ID, payee *wallet) {
	payee.outcome = ""
	a.beginOperation(func(c *client.Client, finish func(string, error) bool) {
		c.Send(ids, 0, 0, func(offers []client.Offer, err error) {
			if finish("sent", err) {
				payee.receive(a.index, offers)
			}
		})
	})
}

func (a *wallet) mint() {
	owner := deriveOwnership(a.world.layout.Size, a.index, coin.Version{Coin: unmintedCoin, Generation: 1})
	a.receive(a.index, []client.Offer{{Version: coin.Version{Coin: unmintedCoin}, MintSignature: owner.signMint()}})
}

// receive claims offers, which hold payer's tokens or the mint's signature.
func (a *wallet) receive(payer WalletIndex, offers []client.Offer) {
	a.lastOffer = offers
	for _, offer := range offers {
		if _, isRepeated := a.offeredAt[offer.Version]; !isRepeated {
			a.offeredAt[offer.Version] = a.world.queue.now
		}
		a.world.checker.authorize(offer.Version, payer, a.index)
	}
	a.receiveLastOffer()
}

func (a *wallet) receiveLastOffer() {
	a.beginOperation(func(c *client.Client, finish func(string, error) bool) {
		c.Receive(a.lastOffer, 0, operationTimeout, a.newTransferCallback(finish))
	})
}

func (a *wallet) rotate(ids []coin.ID) {
	a.beginOperation(func(c *client.Client, finish func(string, error) bool) {
		c.Rotate(ids, 0, operationTimeout, a.newTransferCallback(finish))
	})
}

func (a *wallet) newTransferCallback(finish func(string, error) bool) func([]client.TransferResult, error) {
	return func(results []client.TransferResult, err error) {
		if finish(joinNames(results, func(result client.TransferResult) string { return result.Outcome.String() }), err) {
			a.world.checker.observeResults(a, results)
		}
	}
}

func (a *wallet) check(ids []coin.ID) {
	a.beginOperation(func(c *client.Client, finish func(string, error) bool) {
		c.Check(ids, operationTimeout, func(statuses []client.CoinStatus, err error) {
			finish(joinNames(statuses, func(status client.CoinStatus) string { return status.Health.String() }), err)
		})
	})
}

// repair repairs ids, or every coin if ids is nil.
func (a *wallet) repair(ids []coin.ID) {
	a.beginOperation(func(c *client.Client, finish func(string, error) bool) {
		c.Repair(ids, operationTimeout, func(int, int) {}, func(result client.RepairResult, err error) {
			finish(fmt.Sprintf("%d unhealthy", len(result.Unhealthy)), err)
		})
	})
}

func (a *wallet) scan() {
	a.beginOperation(func(c *client.Client, finish func(string, error) bool) {
		var expected []coin.Version
		if !c.IsRestoring() {
			expected = a.world.checker.listSavedVersions(a.index)
		}
		c.Scan(a.hasUnlabeledCoins(), operationTimeout, func(int, int) {}, func(found []coin.Version, err error) {
			if err == nil {
				err = c.FinishRestore()
			}
			if errors.Is(err, client.ErrNoQuorum) {
				finish("no quorum", nil)
			} else if finish(fmt.Sprintf("%d found", len(found)), err) {
				a.world.checker.checkScanIsComplete(a, expected)
			}
		})
	})
}

// joinNames returns the names of values, separated by spaces.
func joinNames[T any](values []T, getName func(T) string) string {
	names := make([]string, len(values))
	for index, value := range values {
		names[index] = getName(value)
	}
	return strings.Join(names, " ")
}
