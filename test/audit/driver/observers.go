//go:build linux

package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const webhookAddress = "127.0.0.1:8900"

var (
	webhookSecretPath = buildPath("webhook.secret")
	// followerCursors and webhookCursors map a node's name to the last event ID that its reader has accepted.
	followerCursors, webhookCursors sync.Map
)

func startObservers(load *sync.WaitGroup) {
	repeatDuringLoad := func(intervalMS int, observe func(*rand.Rand)) {
		random := createRandom()
		load.Go(func() {
			for !isLoadStopped.Load() {
				observe(random)
				sleepBetween(random, intervalMS/2, 3*intervalMS/2)
			}
		})
	}
	repeatDuringLoad(300, createCoinSampler())
	repeatDuringLoad(3000, restoreSeed)
	repeatDuringLoad(3000, func(*rand.Rand) { recordAlerts() })
	repeatDuringLoad(3000, func(*rand.Rand) { recordRelayUse() })
	for _, n := range nodes {
		if n.kind != kindGo {
			go n.followEventLog()
		}
		if n.isHost() && !n.isRestored {
			repeatDuringLoad(500, n.createTokenChecker())
		}
	}
}

// createCoinSampler returns a function that records each honest server's view of a few recently paid coins.
func createCoinSampler() func(*rand.Rand) {
	var coinIDs [3]uint32
	return func(random *rand.Rand) {
		if sent := latestPayment.Load(); sent != nil && random.IntN(10) == 0 {
			coinIDs[random.IntN(len(coinIDs))] = sent.coins[0]
		}
		runForEach(listHonestServers(servers), func(s *server) {
			for _, coinID := range coinIDs {
				diskVersion, start := s.diskVersion.Load(), getTime()
				view := fetchStatus(s.ports[0]+2, fmt.Sprint("/coin.json?id=", coinID))
				if view == nil || diskVersion%2 == 1 || diskVersion != s.diskVersion.Load() {
					return
				}
				writeEntry("server_coin", object{
					"server": s.index, "disk": diskVersion, "coin": coinID, "start": start,
					"view": json.RawMessage(view),
				})
			}
		})
	}
}

// restoreSeed restores a running Go wallet's seed into a temporary directory, which never starts a transfer.
func restoreSeed(random *rand.Rand) {
	source, directory := pickValue(random, nodes[0].accounts...), createPath("restored-seed")
	entry := object{"wallet": source.getName(), "start": getTime()}
	_, err := runLodestone("wallet", "restore", source.getSeedPath(), "--fleet", fleetPath, "--dir", directory,
		"--timeout", "3s")
	entry["end"], entry["exit_code"] = getTime(), getExitCode(err)
	if err == nil {
		listing := requireValue(runLodestone("wallet", "list", "--limit", "0", "--json", "--dir", directory))
		entry["result"] = json.RawMessage(listing)
	}
	writeEntry("seed_restore", entry)
	requireNoError(os.RemoveAll(directory))
}

func recordAlerts() {
	alerts := object{}
	for index, values := range fetchServerMetrics(listHonestServers(servers)) {
		for _, name := range []string{
			"rollback_conflicts_total", `discarded_disk{cause="foreign"}`, "duplicate_identities", "store_damaged",
		} {
			if values[name] > 0 {
				alerts[fmt.Sprint(index, " ", name)] = values[name]
			}
		}
	}
	writeEntry("alerts", object{"alerts": alerts})
}

// recordRelayUse records the sums of the separate relays' subscribers and events.
func recordRelayUse() {
	var mutex sync.Mutex
	sums := metrics{}
	runForEach(servers, func(s *server) {
		values := fetchMetrics(s.relay)
		mutex.Lock()
		defer mutex.Unlock()
		for name, value := range values {
			if name == "relay_subscribers" || strings.HasPrefix(name, "relay_events_total") {
				sums[name] += value
			}
		}
	})
	writeEntry("relay_use", object{"sums": sums})
}

// createTokenChecker returns a function that replaces an account's token, and presents the old one to each daemon.
func (n *node) createTokenChecker() func(*rand.Rand) {
	target, previousToken := n.accounts[0], ""
	return func(*rand.Rand) {
		result := target.sendRequest(request{Kind: "token"})
		if result.code != "ok" {
			return
		}
		target.sendRequest(request{Kind: "balance", Tag: "current_token", token: result.Token})
		for _, daemon := range n.daemons {
			if previousToken != "" {
				call := request{Kind: "balance", Tag: "replaced_token", token: previousToken, daemon: daemon}
				go target.sendRequest(call)
			}
		}
		previousToken = result.Token
	}
}

// followEventLog reads the log until the driver exits, and starts over after a cursor that the log lacks.
func (n *node) followEventLog() {
	for cursor := ""; ; time.Sleep(200 * time.Millisecond) {
		page := n.sendRequest(nil, request{Kind: "event-log", After: cursor, Limit: 1000, Tag: "follow"})
		switch page.code {
		case "ok":
			cursor = page.getNext()
			followerCursors.Store(n.name, cursor)
		case "unknown_cursor":
			cursor = ""
		}
	}
}

// startWebhookReceiver records each webhook, and refuses one in 20.
func startWebhookReceiver() {
	secret := "whsec_" + base64.StdEncoding.EncodeToString([]byte("audit-webhook-secret-0123456789"))
	requireNoError(os.WriteFile(webhookSecretPath, []byte(secret+"\n"), 0o600))
	verifier := requireValue(standardwebhooks.NewWebhook(secret))
	receive := func(response http.ResponseWriter, incoming *http.Request) {
		body, err := io.ReadAll(incoming.Body)
		if err != nil {
			return // The daemon was killed.
		}
		var message struct{ Data json.RawMessage }
		requireNoError(json.Unmarshal(body, &message))
		var page reply
		requireNoError(json.Unmarshal(message.Data, &page))
		name, isAccepted := incoming.URL.Path[1:], rand.IntN(20) > 0
		writeEntry("webhook", object{
			"node": name, "id": incoming.Header.Get("Webhook-Id"), "page": message.Data, "is_accepted": isAccepted,
			"is_signed": verifier.Verify(body, incoming.Header) == nil,
		})
		time.Sleep(100 * time.Millisecond) // Faults then often fall between a delivery and its answer.
		if isAccepted {
			webhookCursors.Store(name, page.getNext())
		} else {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	listener := requireValue(net.Listen("tcp", webhookAddress))
	go func() { requireNoError(http.Serve(listener, http.HandlerFunc(receive))) }()
}
