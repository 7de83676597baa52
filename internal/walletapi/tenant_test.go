package walletapi_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// largeRequest needs a reservation, and then fails as a malformed payment.
var largeRequest = `POST /wallets/bob/v1/preview {"payment":"` + strings.Repeat("x", 1<<20) + `"}`

func TestStalledUploadsOfOneTenantDelayNoOther(t *testing.T) {
	h := startTestHost(t)
	for range 3 {
		h.startRequest(h.openConnection(), "alice", "POST /v1/preview", "Transfer-Encoding: chunked\r\n\r\n20000\r\n"+strings.Repeat(" ", 0x20000)+"\r\n")
	}
	h.waitForResponse(administratorToken, "GET /metrics", "lodestone_wallet_queued_requests 2\n")
	h.requireResponse(h.tokens["bob"], largeRequest, http.StatusBadRequest, "malformed_payment")
	h.requireResponse(backupToken, "POST /v1/backup", http.StatusOK, "lodestone-backup")
	h.requireResponse(administratorToken, "GET /metrics", http.StatusOK, "lodestone_wallet_queued_requests 2\n")
}

func TestSlowUploadsOfTwoTenantsYieldTheirMemoryAndArriveWhole(t *testing.T) {
	h := startTestHost(t)
	var uploads []net.Conn
	for _, id := range []string{"alice", "carol"} {
		uploads = append(uploads, h.openConnection())
		start := `{"payment":"x",` + strings.Repeat(" ", 0x20000)
		h.startRequest(uploads[len(uploads)-1], id, "POST /v1/preview",
			fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(start), start))
	}
	h.waitForResponse(administratorToken, "GET /metrics", "lodestone_wallet_reserved_bytes 1.34217728e+08\n")
	answered := make(chan string, 1)
	go func() {
		_, body, _ := h.sendRequest(h.tokens["bob"], largeRequest)
		answered <- body
	}()
	for len(answered) == 0 {
		for _, upload := range uploads {
			_, err := io.WriteString(upload, "1\r\n \r\n")
			requireNoError(t, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	if body := <-answered; !strings.Contains(body, "malformed_payment") {
		t.Fatalf("the response beside the uploads is %q, expected malformed_payment", body)
	}
	for _, upload := range uploads {
		_, writeErr := io.WriteString(upload, "9\r\n\"last\":1}\r\n0\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(upload), nil)
		requireNoError(t, errors.Join(writeErr, err))
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(body), `unknown field \"last\"`) {
			t.Errorf("the response to an upload is %s, expected the refusal of its last field", body)
		}
	}
}

func TestConnectionsOfOneTenantLockOutNoOther(t *testing.T) {
	const idleLimit, requestLimit = 100, 256
	h := createTestHost(t)
	h.options.UpdateMemoryLimit = func() int64 { return idleLimit * 256 << 10 }
	h.start()
	for range requestLimit {
		stream := h.openConnection()
		h.startRequest(stream, "alice", "GET /v1/events", "\r\n")
		if line, err := bufio.NewReader(stream).ReadString('\n'); !strings.Contains(line, "200 OK") {
			t.Fatalf("an event stream starts with %q and error %v, expected status 200", line, err)
		}
	}
	oldest := h.openConnection()
	h.startRequest(oldest, "carol", "GET /v1/balance", "\r\n")
	_, err := oldest.Read(make([]byte, 1))
	for range idleLimit {
		h.openConnection()
	}
	_, closeErr := io.ReadAll(oldest)
	requireNoError(t, errors.Join(err, closeErr))
	h.requireResponse(h.tokens["alice"], "GET /wallets/alice/v1/balance", http.StatusServiceUnavailable, "256 open requests")
	h.requireResponse(h.tokens["bob"], "GET /wallets/bob/v1/balance", http.StatusOK, `"owned":8`)
}

func TestRepeatOfAStoredRequestIsNeverBusy(t *testing.T) {
	const request = `POST /wallets/alice/v1/send {"count":1}`
	h := createTestHost(t)
	h.idempotencyKey = "stored"
	h.start()
	h.requireResponse(h.tokens["alice"], request, http.StatusOK, `"coin_count":1`)
	h.exhaustRequestLimit("alice")
	h.requireResponse(h.tokens["alice"], request, http.StatusServiceUnavailable, `"code":"result_unavailable"`)
	h.idempotencyKey = "unused"
	h.requireResponse(h.tokens["alice"], request, http.StatusServiceUnavailable, `"code":"busy"`)
}

func TestKeyThatAGapMayHideIsNeverBusy(t *testing.T) {
	const request = `POST /wallets/alice/v1/send {"count":1}`
	h := startTestHost(t)
	h.stop()
	requireNoError(t, os.Remove(filepath.Join(h.directory, "wallet.rollback")))
	h.idempotencyKey = "forgotten"
	h.start()
	h.requireResponse(h.tokens["alice"], request, http.StatusConflict, `"code":"outcome_unknown"`)
	h.exhaustRequestLimit("alice")
	h.requireResponse(h.tokens["alice"], request, http.StatusServiceUnavailable, `"code":"result_unavailable"`)
}

// exhaustRequestLimit opens as many event streams as walletID may have open requests.
func (h *testHost) exhaustRequestLimit(walletID string) {
	for range 256 {
		stream := h.openConnection()
		h.startRequest(stream, walletID, "GET /v1/events", "\r\n")
		_, err := stream.Read(make([]byte, 1))
		requireNoError(h.t, err)
	}
}

func TestRequestsFollowAChangedMemoryLimit(t *testing.T) {
	h := createTestHost(t)
	var limit atomic.Int64
	limit.Store(1 << 30)
	h.options.UpdateMemoryLimit = limit.Load
	h.start()
	h.requireResponse(h.tokens["bob"], largeRequest, http.StatusBadRequest, "malformed_payment")
	limit.Store(17 << 20)
	h.requireResponse(h.tokens["bob"], largeRequest[:200_000], http.StatusRequestEntityTooLarge, "about 240 coins")
}

func TestRepeatAboveALoweredMemoryLimitIsNotRefusedForGood(t *testing.T) {
	h := createTestHost(t)
	var limit atomic.Int64
	limit.Store(1 << 30)
	h.options.UpdateMemoryLimit, h.idempotencyKey = limit.Load, "stored"
	h.start()
	request := `POST /wallets/alice/v1/send {"count":` + strings.Repeat(" ", 200_000) + "1}"
	h.requireResponse(h.tokens["alice"], request, http.StatusOK, `"coin_count":1`)
	limit.Store(17 << 20)
	h.requireResponse(h.tokens["alice"], request, http.StatusServiceUnavailable, `"code":"result_unavailable"`)
	h.idempotencyKey = "unused"
	h.requireResponse(h.tokens["alice"], request, http.StatusRequestEntityTooLarge, "nothing was changed")
	limit.Store(1 << 30)
	h.idempotencyKey = "stored"
	h.requireResponse(h.tokens["alice"], request, http.StatusOK, `"is_repeat":true`)
}

func TestChunkedRepeatAboveALoweredMemoryLimitIsBusy(t *testing.T) {
	h := createTestHost(t)
	h.options.UpdateMemoryLimit, h.idempotencyKey = func() int64 { return 17 << 20 }, "stored"
	h.start()
	h.requireResponse(h.tokens["alice"], `POST /wallets/alice/v1/send {"count":1}`, http.StatusOK, `"coin_count":1`)
	body := `{"count":` + strings.Repeat(" ", 200_000) + "1}"
	for key, expectedStatus := range map[string]int{"stored": http.StatusServiceUnavailable, "unused": http.StatusRequestEntityTooLarge} {
		connection := h.openConnection()
		h.startRequest(connection, "alice", "POST /v1/send", fmt.Sprintf("Idempotency-Key: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", key, len(body), body))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(t, err)
		content, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != expectedStatus || !strings.Contains(string(content), "memory limit") {
			t.Errorf("key %q: status %d and body %q, expected %d with the memory limit", key, response.StatusCode, content, expectedStatus)
		}
	}
}
