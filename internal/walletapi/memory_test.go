package walletapi

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

func TestLargeBodyIsNotReadWhileTheBudgetIsUsed(t *testing.T) {
	s := newService(Options{})
	queueTime := s.memory.maxQueueTime
	readBody := func(size int, isChunked bool) (c *call, readSize int, err error) {
		body := strings.NewReader(strings.Repeat(" ", size))
		c = &call{service: s, response: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodPost, "/", body)}
		if isChunked {
			c.request.ContentLength = -1
		}
		_, err = c.readBody(wallet.MaxTextSize)
		return c, size - body.Len(), err
	}
	// A large body of unknown length counts as the largest.
	first, _, firstErr := readBody(1<<20, true)
	if _, _, secondErr := readBody(1<<20, true); firstErr != nil || secondErr != nil {
		t.Fatalf("errors of the first two bodies are %v and %v, expected none", firstErr, secondErr)
	}
	// Even a free budget is refused once this timeout has passed, so only the refusals use it.
	s.memory.maxQueueTime = time.Millisecond
	for _, isChunked := range []bool{false, true} {
		if _, readSize, err := readBody(1<<20, isChunked); !errors.Is(err, wallet.ErrBusy) || readSize > maxUnreservedSize+1 {
			t.Errorf("chunked %v: read %d bytes of a third body with error %v, expected wallet.ErrBusy", isChunked, readSize, err)
		}
		if c, _, err := readBody(maxUnreservedSize, isChunked); err != nil {
			t.Errorf("chunked %v: error of a small body is %v, expected none", isChunked, err)
		} else if err := c.reservePayment(1000); !errors.Is(err, wallet.ErrBusy) {
			t.Errorf("error of a large payment is %v, expected wallet.ErrBusy", err)
		} else if smallErr, largeErr := c.reserveWork(make([]wallet.CoinID, 100), 1000), c.reserveWork(nil, 1000); smallErr != nil || !errors.Is(largeErr, wallet.ErrBusy) {
			t.Errorf("errors of a small and a large check are %v and %v, expected none and wallet.ErrBusy", smallErr, largeErr)
		}
	}
	first.releaseMemory()
	s.memory.maxQueueTime = queueTime
	if _, _, err := readBody(1<<20, false); err != nil {
		t.Errorf("error after a release is %v, expected none", err)
	}
}

func TestLargePagesReserveMemory(t *testing.T) {
	for query, isReserved := range map[string]bool{"": false, "?limit=10000": true} {
		c := &call{service: newService(Options{}), request: httptest.NewRequest(http.MethodGet, "/"+query, nil)}
		if _, _, err := c.getPage("before", 1, sizePerOperation); err != nil || (c.reserved.size > 0) != isReserved {
			t.Errorf("the query %q reserves %d bytes with error %v, expected a reservation: %t", query, c.reserved.size, err, isReserved)
		}
	}
}

func TestTenantsLeaveDescriptorsForOthers(t *testing.T) {
	const descriptorLimit = 256
	table := &newService(Options{}).tenants
	countAdmitted := func(key tenantKey) (count int) {
		for ; count < 1000; count++ {
			if _, err := table.admitRequest(key, computeRequestLimit(descriptorLimit, math.MaxInt64)); err != nil {
				break
			}
		}
		return count
	}
	total := 0
	for index := range 100 {
		count := countAdmitted(tenantKey{walletID: strconv.Itoa(index), access: accessWallet})
		if total += count; count == 0 && index < 4 {
			t.Errorf("tenant %d got no request, expected some", index)
		}
	}
	if administratorCount := countAdmitted(tenantKey{access: accessDaemon}); total > descriptorLimit/2 || administratorCount == 0 {
		t.Errorf("the wallets got %d requests and the administrator %d, expected at most %d and some", total, administratorCount, descriptorLimit/2)
	}
}

func TestLargeCoinListKeepsItsReservationForTheWork(t *testing.T) {
	s := newLimitedService()
	readCoins := func() (*call, []wallet.CoinID, error) {
		body := `{"coins":[` + strings.Repeat("2,1,", 500_000) + "3]}"
		c := &call{service: s, response: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))}
		ids, err := c.readCoins()
		return c, ids, err
	}
	first, ids, err := readCoins()
	if err != nil || !slices.Equal(ids, []wallet.CoinID{1, 2, 3}) || cap(ids) > 8 {
		t.Fatalf("read %d IDs with capacity %d and error %v, expected 1, 2 and 3", len(ids), cap(ids), err)
	}
	if _, _, err := readCoins(); !errors.Is(err, wallet.ErrBusy) {
		t.Errorf("error of a second list is %v, expected wallet.ErrBusy", err)
	}
	queuedWeight := make(chan struct{})
	go func() { _ = s.memory.Acquire(t.Context(), totalWeight); close(queuedWeight) }()
	for s.memory.TryAcquire(0) { // It fails once a request waits.
		runtime.Gosched()
	}
	if err := first.reserveWork(nil, 1_000_000); err != nil {
		t.Errorf("error of the list's work is %v, expected it to pass the queue", err)
	}
	first.releaseMemory()
	<-queuedWeight
}

func TestLargeBodyMayNotGrowInUTF8(t *testing.T) {
	for _, item := range []struct {
		character  string
		count      int
		isAccepted bool
	}{{"a\x00", 1 << 20, true}, {"\x00\x4e", 1 << 10, true}, {"\x00\x4e", 1 << 20, false}} {
		body := "\xff\xfe\"\x00" + strings.Repeat(item.character, item.count) + "\"\x00"
		c := &call{service: newService(Options{}), response: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))}
		if err := c.readJSON(wallet.MaxTextSize, new(string)); (err == nil) != item.isAccepted {
			t.Errorf("%d characters %q: error is %v, expected acceptance: %t", item.count, item.character, err, item.isAccepted)
		}
	}
}
