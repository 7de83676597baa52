//go:build linux

package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxScenarioCount = 400
	pageSize         = 10000
)

var (
	// isLoadStopped ends new scenarios, isRetryStopped their retries, and isLoadDrained follows the last one.
	isLoadStopped, isRetryStopped, isLoadDrained atomic.Bool
	// weightedAccounts lists each account of the load as often as its weight.
	weightedAccounts []*account
	latestPayment    atomic.Pointer[payment]
	probeCoins       []uint32
)

type payment struct {
	payer  *account
	id     uint64
	text   string
	amount int
	// price is the part of amount that the payee may keep.
	price int
	coins []uint32
}

func createPayment(payer *account, result reply, price int) *payment {
	created := &payment{payer: payer, id: result.ID, text: result.Payment, amount: result.Amount, price: price}
	for _, coin := range parsePayment(result.Payment) {
		created.coins = append(created.coins, coin[0])
	}
	return created
}

// fundAccounts keeps the Go wallets at up to 64 coins, so that separate relays serve them.
func fundAccounts() {
	runForEach(nodes, func(n *node) {
		random := createRandom()
		for index, a := range n.accounts {
			mint := func(amount, denomination int) reply {
				call := a.addKey(request{Kind: "mint", Amount: amount, Denomination: denomination})
				return a.retryRequest(random, call)
			}
			switch {
			case n == idleNode:
				mint(3, 1)
			case n == probeNode && index == 0:
				probeCoins = mint(300, 1).listCoinIDs()
			case n.kind == kindGo:
				mint(580, 0)
			case n.isHost() && index == 0:
				mint(12000, 0)
				mint(2000, 1)
			case n.isHost():
				mint(3000, 0)
			}
		}
	})
	for _, n := range nodes {
		if !n.isFaultless {
			weightedAccounts = slices.Concat(weightedAccounts, n.accounts, slices.Repeat(n.accounts[:1], 3))
		}
	}
	runForEach(servers, (*server).takeSnapshot)
}

// generateLoad starts scenarios at -rate, whether or not the earlier ones have finished, up to maxScenarioCount.
func generateLoad(load *sync.WaitGroup) {
	var runningCount atomic.Int32
	ticker := time.NewTicker(time.Second / time.Duration(*paymentRate))
	defer ticker.Stop()
	for ; !isLoadStopped.Load(); <-ticker.C {
		if runningCount.Load() < maxScenarioCount {
			runningCount.Add(1)
			load.Go(func() {
				defer runningCount.Add(-1)
				runScenario(createRandom())
			})
		}
	}
}

func runScenario(random *rand.Rand) {
	payer := pickValue(random, weightedAccounts...)
	price := 1 + random.IntN(pickValue(random, 5, 20, 20, 60, 60, 300))
	switch choice := random.IntN(100); {
	case choice < 15 && payer.node.isHost():
		payee := pickValue(random, payer.node.accounts...)
		if payee != payer {
			repeatConcurrently(random, payer, request{Kind: "transfer", To: payee.id, Amount: price})
		}
	case choice < 17:
		ids := payer.sendRequest(request{Kind: "coins", Limit: pageSize, Tag: "all"}).listCoinIDs()
		if len(ids) > 0 {
			ids = ids[random.IntN(len(ids)):]
			payer.runRequest(random, request{Kind: "rotate", Coins: ids[:min(len(ids), 1+random.IntN(20))]})
		}
	case choice < 18 && !payer.node.isRestored && payer.node.isHost():
		payer.runRequest(random, request{Kind: "mint", Amount: 1 + random.IntN(8)})
	case choice < 19 && payer.node.isHost():
		ids := payer.sendRequest(request{Kind: "coins", Limit: 100 + random.IntN(200)}).listCoinIDs()
		payee := pickValue(random, nodes[2:6]...).accounts[0]
		if len(ids) > 0 {
			sendAndClaim(random, payer, payee, request{Kind: "send", Coins: ids})
		}
	default:
		call := request{Kind: "send", Amount: price, MaxAmount: pickValue(random, 0, price+100, price+100)}
		sendAndClaim(random, payer, pickValue(random, weightedAccounts...), call)
	}
}

// runRace starts each task after a short random delay, with a generator of its own.
func runRace(random *rand.Rand, tasks ...func(*rand.Rand)) {
	var group sync.WaitGroup
	for _, task := range tasks {
		delay := time.Duration(random.IntN(pickValue(random, 1, 1, 3000, 30000))) * time.Microsecond
		group.Go(func() {
			time.Sleep(delay)
			task(createRandom())
		})
	}
	group.Wait()
}

// repeatConcurrently is runRequest, but sometimes a second client sends the same request under the same key.
func repeatConcurrently(random *rand.Rand, target *account, call request) (result reply) {
	if random.IntN(10) > 0 {
		return target.runRequest(random, call)
	}
	call = target.addKey(call)
	runRace(random,
		func(random *rand.Rand) { result = target.retryRequest(random, call) },
		func(random *rand.Rand) { target.retryRequest(random, call) })
	return result
}

// receivePayment picks one of the ways to receive, and hands any change or refund to the payer.
func (a *account) receivePayment(random *rand.Rand, sent *payment) {
	call := request{Kind: "receive", Payment: sent.text}
	switch choice := random.IntN(20); {
	case choice < 9:
		call.Amount = sent.price
	case choice < 12:
		call.Amount = 1 + random.IntN(sent.price)
	case choice < 15:
		call.AllOrNothing = true
	case choice < 17:
		call.RequiredCount = sent.amount
	}
	result := repeatConcurrently(random, a, call)
	if repayment := cmp.Or(result.Change, result.Refund); repayment != nil && repayment.Payment != "" {
		sent.payer.runRequest(random, request{Kind: "receive", Payment: repayment.Payment})
	}
	if result.code == "no_change" {
		sent.payer.runRequest(random, request{Kind: "cancel", PaymentID: sent.id})
	}
}

// sendAndClaim makes a payment, and lets its payee, rivals and its payer compete for it.
func sendAndClaim(random *rand.Rand, payer, payee *account, call request) {
	call = payer.addKey(call)
	result := payer.retryRequest(random, call)
	if result.code == "outcome_unknown" {
		payer.restoreID.Store(payer.sendRequest(request{Kind: "gap"}).RestoreID)
	}
	if result.code != "ok" {
		return
	}
	sent := createPayment(payer, result, cmp.Or(call.Amount, result.Amount))
	latestPayment.Store(sent)
	receiveAs := func(target *account) func(*rand.Rand) {
		return func(random *rand.Rand) { target.receivePayment(random, sent) }
	}
	receive, receiveAsRival := receiveAs(payee), receiveAs(pickValue(random, weightedAccounts...))
	cancel := func(random *rand.Rand) { payer.runRequest(random, request{Kind: "cancel", PaymentID: sent.id}) }
	cancelPart := func(random *rand.Rand) {
		payer.runRequest(random, request{Kind: "cancel", Coins: sent.coins[:1+random.IntN(len(sent.coins))/2]})
	}
	inspect := func(random *rand.Rand) {
		payer.sendRequest(request{Kind: pickValue(random, "check", "repair"), Coins: sent.coins, TimeoutMS: 1000})
	}
	preview := func(*rand.Rand) { payee.sendRequest(request{Kind: "preview", Payment: sent.text, TimeoutMS: 1000}) }
	lookUp := func(random *rand.Rand) {
		payer.sendRequest(request{Kind: "lookup", Key: call.Key, daemon: pickValue(random, payer.node.daemons...)})
	}
	switch choice := random.IntN(100); {
	case choice < 14:
		runRace(random, receive, receiveAsRival)
	case choice < 22:
		runRace(random, receive, cancel)
	case choice < 26:
		runRace(random, receive, receiveAsRival, cancel, inspect)
	case choice < 30:
		runRace(random, receive, receive, preview)
	case choice < 34:
		runRace(random, receive, cancelPart)
	case choice < 40:
		cancelPart(random)
		receive(random)
	case choice < 43:
		payee.runRequest(random, request{Kind: "receive", Payment: sent.text, Amount: sent.amount + 1})
		receive(random)
	case choice < 53:
		receive(random)
		sleepBetween(random, 0, 8000)
		runRace(random, pickValue(random, receive, receiveAsRival, cancel), preview, inspect)
	case choice < 56:
		sleepBetween(random, 0, 8000)
		receive(random)
	default:
		runRace(random, receive, lookUp)
	}
}

// runProbes pays three coins that have never moved, between two wallets without faults, in one attempt each.
// It returns the number of saved ones.
func runProbes(tag string, timeoutMS int) int32 {
	var savedCount atomic.Int32
	payer, payee, ids := probeNode.accounts[0], probeNode.accounts[1], probeCoins[:3]
	probeCoins = probeCoins[3:]
	runForEach(ids, func(id uint32) {
		sent := payer.runRequest(createRandom(), request{Kind: "send", Coins: []uint32{id}})
		call := payee.addKey(request{Kind: "receive", Payment: sent.Payment, TimeoutMS: timeoutMS, Tag: tag})
		if payee.sendRequest(call).code == "ok" {
			savedCount.Add(1)
		}
		call.Tag = ""
		payee.addKeyedRequest(call)
	})
	return savedCount.Load()
}

// drainLoad waits for the running scenarios, while the faulty server is stopped.
func drainLoad(load *sync.WaitGroup) {
	recordPhase("drain")
	isLoadStopped.Store(true)
	timer := time.AfterFunc(time.Minute, func() { isRetryStopped.Store(true) })
	load.Wait()
	writeEntry("drain", object{"is_complete": timer.Stop()})
	isLoadDrained.Store(true)
}
