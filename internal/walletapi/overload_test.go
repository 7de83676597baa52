package walletapi

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/wallet"
)

const testMemoryLimit = 128 << 20

func newLimitedService() *service {
	s := newService(Options{UpdateMemoryLimit: func() int64 { return testMemoryLimit }})
	s.memory.maxQueueTime = 50 * time.Millisecond
	return s
}

// holdRequest serves a request for path of walletID, which runs reserve and then stays open until the test ends.
func holdRequest(t *testing.T, s *service, walletID, path string, required access, reserve serveFunc) error {
	c := &call{service: s, response: httptest.NewRecorder()}
	c.request = httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, &net.TCPConn{}), http.MethodPost, path, nil)
	c.request.Pattern = path
	c.request.SetPathValue(walletParameter, walletID)
	result := make(chan error, 2)
	go func() {
		result <- c.serveWithinLimits(route{path: path, access: required, serve: func(c *call) error {
			if err := reserve(c); err != nil {
				return err
			}
			result <- nil
			<-t.Context().Done()
			return nil
		}})
	}()
	return <-result
}

// countHeldRequests calls hold until it returns wallet.ErrBusy, which must happen within maxCount calls.
func countHeldRequests(t *testing.T, maxCount int, hold func(index int) error) int {
	t.Helper()
	for index := range maxCount + 1 {
		if err := hold(index); errors.Is(err, wallet.ErrBusy) || errors.Is(err, context.DeadlineExceeded) {
			return index
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Fatalf("more than %d requests were admitted, expected wallet.ErrBusy", maxCount)
	return 0
}

func reserveNothing(*call) error { return nil }

func TestEventStreamsLeaveMemoryForOtherRequests(t *testing.T) {
	const memoryPerStream = 40 << 10
	for name, getWalletID := range map[string]func(int) string{"one wallet": func(int) string { return "" }, "host": strconv.Itoa} {
		t.Run(name, func(t *testing.T) {
			s := newLimitedService()
			count := countHeldRequests(t, testMemoryLimit/2/memoryPerStream, func(index int) error {
				return holdRequest(t, s, getWalletID(index), "/v1/events", accessWallet, reserveNothing)
			})
			if count <= maxTenantRequests {
				t.Errorf("%d streams were admitted, expected more than %d", count, maxTenantRequests)
			}
			if countHeldRequests(t, count, func(int) error { return holdRequest(t, s, getWalletID(0), "/v1/send", accessWallet, reserveNothing) }) == 0 {
				t.Error("a send was refused beside the streams, expected it to be admitted")
			}
		})
	}
}

func TestOperatorRequestsForManyWalletsAreBounded(t *testing.T) {
	s := newLimitedService()
	countHeldRequests(t, 2000, func(index int) error {
		return holdRequest(t, s, strconv.Itoa(index), "/close", accessDaemon, reserveNothing)
	})
	if err := holdRequest(t, s, "0", "/token", accessDaemon, reserveNothing); err != nil {
		t.Errorf("error of another route is %v, expected none", err)
	}
}

func TestSmallRequestsAreBoundedAndDelayNoOtherTenant(t *testing.T) {
	for name, item := range map[string]struct {
		// memorySize is about what one request was measured to take.
		memorySize int
		reserve    serveFunc
	}{
		"check": {500 << 10, func(c *call) error { return c.reserveWork(nil, 340) }},
		"page":  {256 << 10, func(c *call) error { _, _, err := c.getPage("before", 1, sizePerOperation); return err }},
		"body": {128 << 10, func(c *call) error {
			c.request = httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat(" ", maxUnreservedSize)))
			_, err := c.readBody(maxBodySize)
			return err
		}},
		"backup": {14 << 20, func(c *call) error {
			c.request.SetPathValue(walletParameter, "")
			return c.streamBackup(stubBackend{}, wallet.BackupOptions{})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLimitedService()
			for _, id := range []string{"alice", "bob"} {
				if countHeldRequests(t, min(testMemoryLimit/4/item.memorySize, maxTenantRequests-1), func(int) error {
					return holdRequest(t, s, id, "/"+name, accessWallet, item.reserve)
				}) == 0 {
					t.Errorf("no request of %s was admitted, expected some", id)
				}
				if err := holdRequest(t, s, id, "/v1/send", accessWallet, func(c *call) error { return c.reservePayment(100) }); err != nil {
					t.Errorf("error of a send of %s is %v, expected none", id, err)
				}
			}
		})
	}
}

func TestSmallRequestWaitsForMemoryNoLongerThanItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, startTime := newLimitedService(), time.Now()
		s.memory.maxQueueTime = time.Second
		var err error
		countHeldRequests(t, maxTenantRequests-1, func(int) error {
			err = holdRequest(t, s, "alice", "/v1/check?timeout_ms=20", accessWallet, func(c *call) error { return c.reserveWork(nil, 340) })
			return err
		})
		if waitTime := time.Since(startTime); waitTime != 20*time.Millisecond || classifyError(err).code != "timeout" {
			t.Errorf("error is %v after %v of virtual time, expected a timeout after 20ms", err, waitTime)
		}
	})
}

func TestBusyResponseFollowsTheWholeBody(t *testing.T) {
	s := newService(Options{Logger: slog.New(slog.DiscardHandler)})
	handler := s.buildHandler([]route{{http.MethodPost, healthPath, accessPublic, nil, false, func(*call) error { return wallet.ErrBusy }}})
	for expectHeader, expectedUnreadSize := range map[string]int{"": 0, "100-continue": 0} {
		body, response := strings.NewReader(strings.Repeat(" ", 1<<20)), httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodPost, healthPath, body)
		request.Header.Set("Expect", expectHeader)
		if handler.ServeHTTP(response, request); response.Code != http.StatusServiceUnavailable || body.Len() != expectedUnreadSize {
			t.Errorf("Expect %q: status %d with %d unread bytes, expected 503 with %d", expectHeader, response.Code, body.Len(), expectedUnreadSize)
		}
	}
}

func TestBusyResponseFollowsTheBodyOfAContinuedRequest(t *testing.T) {
	s := newLimitedService()
	s.options.Logger = slog.New(slog.DiscardHandler)
	if !s.memory.TryAcquire(totalWeight) {
		t.Fatal("the budget is in use, expected it to be free")
	}
	handler := s.buildHandler([]route{{http.MethodPost, healthPath, accessPublic, nil, false, func(c *call) error { return c.readJSON(maxBodySize, nil) }}})
	body, response := strings.NewReader(strings.Repeat(" ", 1<<20)), httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodPost, healthPath, body)
	request.Header.Set("Expect", "100-continue")
	if handler.ServeHTTP(response, request); response.Code != http.StatusServiceUnavailable || body.Len() != 0 {
		t.Errorf("status %d with %d unread bytes, expected 503 with 0", response.Code, body.Len())
	}
}

func TestWalletWithRequestsOnEveryRouteDelaysNoOtherTenant(t *testing.T) {
	s := newLimitedService()
	s.memory.maxQueueTime = time.Millisecond
	reserveSize := func(size int64) serveFunc {
		return func(c *call) error { return c.reservePooledMemory(size) }
	}
	for _, route := range listWalletRoutes() {
		for _, size := range []int64{maxUnreservedSize, maxUnreservedSize / 4} {
			for holdRequest(t, s, "alice", route.path, accessWallet, reserveSize(size)) == nil {
			}
		}
	}
	if s.pool.getUsedBytes() == 0 {
		t.Fatal("alice holds no memory, expected some")
	}
	s.memory.maxQueueTime = time.Second
	if err := holdRequest(t, s, "bob", "/v1/check", accessWallet, func(c *call) error { return c.reserveWork(nil, 340) }); err != nil {
		t.Errorf("error of a check of bob is %v, expected none", err)
	}
	if err := holdRequest(t, s, "", "/v1/backup", accessDaemon, reserveSize(maxBudgetSize)); err != nil {
		t.Errorf("error of the largest backup is %v, expected none", err)
	}
}

func TestRequestWaitsForThePoolWithoutALargeReservation(t *testing.T) {
	s := newLimitedService()
	reserveDownload := func(c *call) error { return c.reservePooledMemory(maxBudgetSize) }
	countHeldRequests(t, 4, func(int) error { return holdRequest(t, s, "", "/v1/backup", accessDaemon, reserveDownload) })
	var reservedSize int64
	err := holdRequest(t, s, "", "/v1/backup", accessDaemon, func(c *call) error {
		err := cmp.Or(c.reserveMemory(maxBodySize), reserveDownload(c))
		reservedSize = c.reserved.size
		return err
	})
	if !errors.Is(err, wallet.ErrBusy) || reservedSize != 0 {
		t.Errorf("error %v with %d reserved bytes, expected wallet.ErrBusy with 0", err, reservedSize)
	}
}

func TestBackupStartsWhileWalletsFillThePool(t *testing.T) {
	s := newLimitedService()
	s.memory.maxQueueTime = time.Second
	countHeldRequests(t, 100, func(index int) error {
		return holdRequest(t, s, strconv.Itoa(index), "/v1/check", accessWallet, func(c *call) error { return c.reserveWork(nil, 340) })
	})
	if count := countHeldRequests(t, 1, func(index int) error {
		return holdRequest(t, s, "", "/v1/backup/"+strconv.Itoa(index), accessDaemon, func(c *call) error { return c.reservePooledMemory(maxBudgetSize) })
	}); count != 1 {
		t.Errorf("%d backups were admitted, expected 1", count)
	}
}
