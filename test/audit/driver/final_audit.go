//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// healTimeout covers a wallet's poll interval of 25 s, a lost poll and the repair.
const healTimeout = 90 * time.Second

// auditFinalState replaces the faulty server, lets the wallets heal by themselves, repeats every key, and reads the
// final state of each wallet.
func auditFinalState() {
	recordPhase("heal")
	isRetryStopped.Store(false)
	time.AfterFunc(healTimeout+time.Minute, func() { isRetryStopped.Store(true) })
	// The honest servers' rollbacks show whether earlier lies hide later recoveries from a wallet.
	honest := omitFaultyServer(shuffleServers(createRandom()))
	if waitUntil(30*time.Second, func() bool { return areRecovered(honest) }) {
		runForEach(honest[:4], func(s *server) { s.rollBack(s.index%2 == 0) })
	}
	faultyServer.rollBack(true)
	faultyServer.startRelay()
	// A restored host has forgotten some pending transfers, which the manual tells their clients to repeat.
	repeatKeyedRequests(true)
	waitForHealing()
	callEachAccount(request{Kind: "check", TimeoutMS: 10000, Tag: "healed"})

	recordPhase("repeat")
	repeatKeyedRequests(false)
	callEachAccount(request{Kind: "gap", Tag: "final"})
	for _, n := range nodes {
		if gap := n.getHostGap(); gap.IsOpen {
			n.retryRequest(request{Kind: "acknowledge_gap", RestoreID: gap.RestoreID})
			n.retryRequest(request{Kind: "host_rotate", TimeoutMS: 10000})
		}
	}
	// Claims of transfers between accounts take up to 5 s after an acknowledgement.
	waitUntil(20*time.Second, func() bool {
		callEachAccount(request{Kind: "check", TimeoutMS: 10000})
		return !slices.ContainsFunc(listAccounts(), func(a *account) bool {
			a.runRequest(createRandom(), request{Kind: "cancel", All: true})
			return a.sendRequest(request{Kind: "balance"}).Sent > 0
		})
	})

	recordPhase("read")
	callEachAccount(request{Kind: "repair", TimeoutMS: 10000})
	callEachAccount(request{Kind: "check", TimeoutMS: 10000, Tag: "final"})
	callEachAccount(request{Kind: "coins", Limit: pageSize, Tag: "final"})
	callEachAccount(request{Kind: "balance", Tag: "final"})
	runForEach(listAccounts(), (*account).readHistory)
	runForEach(nodes, (*node).readEventLog)
	recordAlerts()
	recordPhase("end")
}

func (n *node) getHostGap() reply {
	if !n.isHost() {
		return reply{}
	}
	return n.retryRequest(request{Kind: "host_gap"})
}

func callEachAccount(call request) {
	runForEach(listAccounts(), func(a *account) { a.retryRequest(createRandom(), call) })
}

// repeatKeyedRequests repeats the requests to the restored nodes, or those to the others.
func repeatKeyedRequests(isRestored bool) {
	runForEach(keyedRequests, func(sent sentRequest) {
		if sent.account.node.isRestored != isRestored {
			return
		}
		random := createRandom()
		result := sent.account.retryRequest(random, sent.call)
		if result.ID != 0 && sent.call.Kind == "send" && random.IntN(10) == 0 {
			sent.account.sendRequest(request{Kind: "send", Key: sent.call.Key, Amount: 999999, Tag: "reused_key"})
		}
	})
}

func waitForHealing() {
	start, problems := getTime(), []string{}
	waitUntil(healTimeout, func() bool {
		time.Sleep(time.Second)
		problems = listUnfinishedWork()
		return len(problems) == 0
	})
	writeEntry("heal", object{"start": start, "problems": problems})
}

// listUnfinishedWork describes each server that is not healed, or else each wallet with a pending transfer.
func listUnfinishedWork() (problems []string) {
	for index, values := range fetchServerMetrics(servers) {
		serving, fractured, fenced := values[servingMetric], values["fractured_coins"], values["fenced_coins"]
		if serving != 1 || fractured+fenced+values["open_votes"] > 0 {
			problems = append(problems, fmt.Sprintf("server %d: serving=%v fractured=%v fenced=%v votes=%v",
				index, serving, fractured, fenced, values["open_votes"]))
		}
	}
	if problems != nil {
		return problems
	}
	for _, a := range listAccounts() {
		balance := a.sendRequest(request{Kind: "balance"})
		pendingAmount := balance.Incoming + balance.Rotating + balance.Reserved
		if balance.code != "ok" || pendingAmount > 0 || balance.RestoreUnfinished {
			problems = append(problems, fmt.Sprintf("%s: code=%s incoming=%d rotating=%d reserved=%d restoring=%v",
				a.getName(), balance.code, balance.Incoming, balance.Rotating, balance.Reserved,
				balance.RestoreUnfinished))
		}
	}
	return problems
}

func (a *account) readHistory() {
	call := request{Kind: "history", Limit: pageSize, Tag: "final"}
	for isFirst := true; isFirst || call.After != ""; isFirst = false {
		call.After = a.retryRequest(createRandom(), call).getNext()
	}
}

// readEventLog reads the whole log, and waits until the follower and the webhook receiver have reached its end.
func (n *node) readEventLog() {
	if n.kind == kindGo {
		return
	}
	call := request{Kind: "event-log", Limit: pageSize, Tag: "final"}
	waitUntil(30*time.Second, func() bool {
		previous := call.After
		call.After = n.retryRequest(call).getNext()
		followed, _ := followerCursors.Load(n.name)
		delivered, _ := webhookCursors.Load(n.name)
		return call.After == previous && followed == previous && delivered == previous
	})
}
