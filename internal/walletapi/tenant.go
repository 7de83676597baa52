package walletapi

import (
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/wallet"
)

const (
	// maxTenantRequests bounds the open requests and event streams of one hosted wallet.
	maxTenantRequests = 256
	// minOperatorRequests are admitted for each route of administration, backups and metrics, however many the wallets have open.
	minOperatorRequests = 8
	// memoryPerRequest covers the connection, goroutines and buffers of an open request or event stream.
	memoryPerRequest = 56 << 10
)

// tenantKey separates the tokens and the kinds of route, so that no requests for a wallet block its administration or its next token.
type tenantKey struct {
	// walletID is empty unless access is accessWallet and the daemon serves a host.
	walletID, token string
	access          access
	// route is empty in a tenantTable if access is accessWallet, because the routes of a wallet share one count.
	route string
}

// tenant is the share of a daemon that the requests with one tenantKey may use.
type tenant struct {
	requestCount int
	// memory admits maxTenantWeight.
	memory *semaphore.Weighted
}

// tenantTable holds the tenants that have open requests. It is safe for concurrent use.
type tenantTable struct {
	mutex   sync.Mutex
	tenants map[tenantKey]*tenant
	// requestCount is the sum over tenants.
	requestCount int
}

// computeRequestLimit returns the number of open requests that take half of descriptorLimit, or half of memoryLimit.
// The lowest memory limits still admit maxTenantRequests for one wallet.
func computeRequestLimit(descriptorLimit int, memoryLimit int64) int {
	return int(min(int64(descriptorLimit/2), max(memoryLimit/2/memoryPerRequest, 2*maxTenantRequests)))
}

// admitRequest counts a request for key until finishRequest, or returns wallet.ErrBusy. All requests
// share requestLimit, and a tenant gets no more of it than it leaves free, unless it is the daemon's only wallet.
func (t *tenantTable) admitRequest(key tenantKey, requestLimit int) (*tenant, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.tenants[key]
	if current == nil {
		current = &tenant{memory: semaphore.NewWeighted(maxTenantWeight)}
	}
	limit := requestLimit - t.requestCount
	switch {
	case key.access != accessWallet:
		limit = max(limit, minOperatorRequests)
	case key.walletID == "":
		limit += current.requestCount
	default:
		limit = min(limit, maxTenantRequests)
	}
	if current.requestCount >= limit {
		return nil, fmt.Errorf("%w: this client has %d open requests and event streams, and the daemon %d of at most %d; repeat the request",
			wallet.ErrBusy, current.requestCount, t.requestCount, requestLimit)
	}
	t.tenants[key] = current
	current.requestCount++
	t.requestCount++
	return current, nil
}

func (t *tenantTable) finishRequest(key tenantKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requestCount--
	if t.tenants[key].requestCount--; t.tenants[key].requestCount == 0 {
		delete(t.tenants, key)
	}
}

func (t *tenantTable) countRequests() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.requestCount
}

// serveWithinLimits serves route for c, whose token is valid, within the share of its tenant.
func (c *call) serveWithinLimits(route route) (err error) {
	c.tenantKey = tenantKey{token: c.getToken(), access: route.access, route: route.path}
	if route.access == accessWallet {
		c.tenantKey.walletID, c.tenantKey.route = c.request.PathValue(walletParameter), ""
	}
	requestLimit := computeRequestLimit(c.connections.getDescriptorLimit(), c.memoryLimit.Load())
	if c.tenant, err = c.tenants.admitRequest(c.tenantKey, requestLimit); err != nil {
		return err
	}
	defer c.tenants.finishRequest(c.tenantKey)
	// Event streams do not end, so they leave a quarter of the limit to the other requests.
	if strings.HasSuffix(route.path, eventsPath) && c.tenants.countRequests() > requestLimit-requestLimit/4 {
		return fmt.Errorf("%w: the daemon's memory and descriptor limits admit no event stream beyond %d open requests; close unused streams, or raise the limits",
			wallet.ErrBusy, requestLimit-requestLimit/4)
	}
	defer c.connections.protectConnection(c.request.Context())()
	defer c.releasePooledMemory()
	defer c.releaseMemory()
	return route.serve(c)
}
