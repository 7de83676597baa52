//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// request is one call. The record and the agent get it as JSON.
type request struct {
	Kind          string   `json:"kind"`
	Key           string   `json:"key,omitempty"`
	RestoreID     string   `json:"restore_id,omitempty"`
	Amount        int      `json:"amount,omitempty"`
	MaxAmount     int      `json:"max_amount,omitempty"`
	Denomination  int      `json:"denomination,omitempty"`
	RequiredCount int      `json:"required_count,omitempty"`
	AllOrNothing  bool     `json:"all_or_nothing,omitempty"`
	Payment       string   `json:"payment,omitempty"`
	PaymentID     uint64   `json:"payment_id,omitempty"`
	Coins         []uint32 `json:"coins,omitempty"`
	All           bool     `json:"all,omitempty"`
	// To is the payee of a transfer, or the ID of a new account.
	To        string `json:"to,omitempty"`
	After     string `json:"after,omitempty"`
	Limit     int    `json:"limit,omitempty"`
	TimeoutMS int    `json:"timeout_ms,omitempty"`
	// Tag tells the checker the purpose of the call.
	Tag string `json:"tag,omitempty"`
	// abortMS is the delay after which the client disconnects, or 0.
	abortMS int
	// daemon replaces the node's preferred daemon, and token the administrator's.
	daemon *program
	token  string
}

// reply has the fields of an answer on which the load depends.
type reply struct {
	code      string
	ID        uint64
	Amount    int
	Payment   string
	Token     string
	Coins     []struct{ ID uint32 }
	Change    *reply
	Refund    *reply
	Next      json.RawMessage
	RestoreID string `json:"restore_id"`
	IsOpen    bool   `json:"is_open"`

	Sent, Incoming, Rotating, Reserved int
	RestoreUnfinished                  bool `json:"restore_unfinished"`
}

type sentRequest struct {
	account *account
	call    request
}

var (
	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	// After retryableCodes the outcome is unknown, and the manual says to repeat the request.
	retryableCodes = []string{
		"lost", "no_quorum", "timeout", "busy", "result_unavailable", "shutting_down", "unavailable",
		"transfer_unfinished", "internal", "storage_failed",
	}
	keyedRequestsMutex sync.Mutex
	// keyedRequests has those that may have changed a wallet. The final audit repeats them.
	keyedRequests []sentRequest
)

// buildHTTPRequest returns call as docs/http-api.md defines it. target is nil for a route of the whole node.
func (n *node) buildHTTPRequest(target *account, call request) (method, route string, query url.Values, body object) {
	method, route, query, body = http.MethodPost, "/v1/"+call.Kind, url.Values{}, object{}
	setParameter := func(name string, value any) {
		if text := fmt.Sprint(value); text != "" && text != "0" && text != "false" {
			query.Set(name, text)
		}
	}
	setParameter("timeout_ms", call.TimeoutMS)
	setParameter("limit", call.Limit)
	switch call.Kind {
	case "balance", "coins", "gap":
		method = http.MethodGet
	case "history":
		method = http.MethodGet
		query.Set("after", cmp.Or(call.After, "0"))
	case "event-log":
		method = http.MethodGet
		setParameter("after", call.After)
		setParameter("wait_ms", 500)
	case "lookup":
		method = http.MethodGet
		setParameter("idempotency_key", call.Key)
	case "receive":
		setParameter("amount", call.Amount)
		setParameter("required_count", call.RequiredCount)
		setParameter("all_or_nothing", call.AllOrNothing)
		body["payment"] = call.Payment
	case "create":
		return method, "/v1/wallets", query, object{"id": call.To}
	case "token":
		return method, "/v1/wallets/" + target.id + "/token", query, body
	case "host_gap":
		return http.MethodGet, "/v1/host/gap", query, nil
	case "host_rotate":
		return method, "/v1/host/rotate", query, object{"restored": true}
	case "resume_tokens":
		return method, "/v1/host/gap/resume-tokens", query, object{"restore_id": call.RestoreID}
	case "acknowledge_gap":
		return method, "/v1/host/gap/acknowledge", query, object{"restore_id": call.RestoreID}
	default:
		requireNoError(json.Unmarshal(requireValue(json.Marshal(call)), &body))
		for _, name := range []string{"kind", "key", "restore_id", "timeout_ms", "tag"} {
			delete(body, name)
		}
	}
	if call.Kind == "mint" {
		route = "/v1/wallets/" + target.id + "/mint"
	} else if target != nil && n.isHost() {
		route = "/wallets/" + target.id + route
	}
	return method, route, query, body
}

// exchangeHTTP returns the status 0 if no complete answer arrives.
func (n *node) exchangeHTTP(daemon *program, target *account, call request) (status int, answer []byte) {
	method, route, query, body := n.buildHTTPRequest(target, call)
	var payload []byte
	if n.kind == kindGo {
		method, route, payload = http.MethodPost, "/"+target.id, requireValue(json.Marshal(call))
	} else if method == http.MethodPost {
		payload = requireValue(json.Marshal(body))
	}
	timeoutMS := cmp.Or(call.abortMS, call.TimeoutMS+6000)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeoutMS)*time.Millisecond)
	defer cancel()
	address := fmt.Sprintf("http://127.0.0.1:%d%s?%s", daemon.ports[0], route, query.Encode())
	outgoing := requireValue(http.NewRequestWithContext(ctx, method, address, bytes.NewReader(payload)))
	outgoing.Header.Set("Authorization", "Bearer "+cmp.Or(call.token, apiToken))
	if call.Key != "" && method == http.MethodPost {
		outgoing.Header.Set("Idempotency-Key", call.Key)
		if call.RestoreID != "" {
			outgoing.Header.Set("Restore-Id", call.RestoreID)
		}
	}
	response, err := httpClient.Do(outgoing)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// sendRequest makes one attempt and records it.
func (n *node) sendRequest(target *account, call request) (parsed reply) {
	index := n.preferredIndex.Load()
	daemon := cmp.Or(call.daemon, n.daemons[index])
	entry := object{"node": n.name, "daemon": daemon.name, "start": getTime()}
	status, answer := n.exchangeHTTP(daemon, target, call)
	entry["end"], entry["status"] = getTime(), status
	failure := struct {
		Error, Code string
		Result      json.RawMessage
	}{Code: "lost"}
	if status == http.StatusOK {
		failure.Code, failure.Result = "ok", answer
	} else if status != 0 {
		requireNoError(json.Unmarshal(answer, &failure))
		entry["error"] = failure.Error
	}
	if failure.Result != nil {
		_ = json.Unmarshal(failure.Result, &parsed) // It skips the fields that have another type in some routes.
		entry["result"] = convertResult(failure.Result)
	}
	if failure.Code == "unavailable" || failure.Code == "lost" && call.abortMS == 0 {
		n.preferredIndex.CompareAndSwap(int32(slices.Index(n.daemons, daemon)), (index+1)%int32(len(n.daemons)))
	}
	if call.Payment != "" {
		call.Payment = recordPayment(call.Payment)
	}
	if target != nil {
		entry["wallet"] = target.getName()
	}
	parsed.code, entry["code"], entry["request"] = failure.Code, failure.Code, call
	writeEntry("call", entry)
	return parsed
}

func convertResult(text []byte) (result object) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	requireNoError(decoder.Decode(&result))
	replacePayments(result)
	return result
}

func (r reply) isRetryable() bool { return slices.Contains(retryableCodes, r.code) }

func (r reply) getNext() string { return strings.Trim(string(r.Next), `"`) }

func (r reply) listCoinIDs() (ids []uint32) {
	for _, item := range r.Coins {
		ids = append(ids, item.ID)
	}
	return ids
}

// retryRequest repeats a call to the whole node until its answer is final.
func (n *node) retryRequest(call request) (result reply) {
	waitUntil(time.Minute, func() bool {
		result = n.sendRequest(nil, call)
		return !result.isRetryable()
	})
	return result
}

func (a *account) sendRequest(call request) reply { return a.node.sendRequest(a, call) }

// retryRequest repeats call until its answer is final. During the load some attempts have short timeouts or
// disconnect, and a few clients stop repeating until the final audit.
func (a *account) retryRequest(random *rand.Rand, call request) (result reply) {
	isTimed := slices.Contains([]string{"receive", "cancel", "rotate", "mint", "transfer"}, call.Kind)
	for attempt := 0; ; attempt++ {
		isDisturbed := attempt < 2 && call.Key != "" && !isLoadStopped.Load()
		call.abortMS = 0
		if isDisturbed && random.IntN(12) == 0 {
			call.abortMS = 1 + random.IntN(pickValue(random, 5, 30, 100))
		}
		if isTimed {
			call.TimeoutMS = 4000
		}
		if isTimed && isDisturbed {
			call.TimeoutMS = pickValue(random, 1+random.IntN(30), 300, 1000, 3000, 3000)
		}
		result = a.sendRequest(call)
		isAbandoned := isDisturbed && isTimed && call.Kind != "mint" && random.IntN(20) == 0
		if !result.isRetryable() || isAbandoned || isRetryStopped.Load() {
			if call.Key != "" && !isLoadDrained.Load() && (attempt > 0 || result.ID != 0 || result.isRetryable()) {
				a.addKeyedRequest(call)
			}
			return result
		}
		sleepBetween(random, 0, min(50+300*attempt, 1500))
	}
}

func (a *account) addKeyedRequest(call request) {
	keyedRequestsMutex.Lock()
	defer keyedRequestsMutex.Unlock()
	keyedRequests = append(keyedRequests, sentRequest{a, call})
}

// addKey gives call a new idempotency key, and the restore ID that goes with it.
func (a *account) addKey(call request) request {
	call.Key = fmt.Sprint("audit-key-", serialNumber.Add(1))
	call.RestoreID, _ = a.restoreID.Load().(string)
	return call
}

// runRequest sends call under a new key until its answer is final.
func (a *account) runRequest(random *rand.Rand, call request) reply {
	result := a.retryRequest(random, a.addKey(call))
	if result.code == "outcome_unknown" {
		a.restoreID.Store(a.sendRequest(request{Kind: "gap"}).RestoreID)
	}
	return result
}
