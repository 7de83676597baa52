package walletapi

import (
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/wallet"
)

// maxTenantRequests bounds the open requests and event streams of one hosted wallet.
const maxTenantRequests = 256

// tenantKey separates the tokens and the kinds of route, so that no requests for a wallet block its administration or its next token.
type tenantKey struct {
	// walletID is empty for the routes of the host itself.
	walletID, token string
	access          access
}

// tenant is the share of a host that the requests with one tenantKey may use.
type tenant struct {
	requestCount int
	// memory admits maxTenantWeight.
	memory *semaphore.Weighted
}

// tenantTable holds the tenants that have open requests. It is safe for concurrent use.
type tenantTable struct {
	mutex   sync.Mutex
	tenants map[tenantKey]*tenant
}

// admitRequest counts a request for key until finishRequest, or returns wallet.ErrBusy.
func (t *tenantTable) admitRequest(key tenantKey) (*tenant, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.tenants[key]
	if current == nil {
		current = &tenant{memory: semaphore.NewWeighted(maxTenantWeight)}
		t.tenants[key] = current
	} else if current.requestCount == maxTenantRequests {
		return nil, fmt.Errorf("%w: wallet %.64q has %d open requests and event streams, which is the limit; nothing was changed, repeat the request",
			wallet.ErrBusy, key.walletID, maxTenantRequests)
	}
	current.requestCount++
	return current, nil
}

func (t *tenantTable) finishRequest(key tenantKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tenants[key].requestCount--; t.tenants[key].requestCount == 0 {
		delete(t.tenants, key)
	}
}

// serveWithinLimits serves route for c, whose token is valid, within the share of its tenant.
func (c *call) serveWithinLimits(route route) (err error) {
	if key := (tenantKey{c.request.PathValue(walletParameter), c.getToken(), route.access}); c.host != nil {
		if c.tenant, err = c.tenants.admitRequest(key); err != nil {
			return err
		}
		defer c.tenants.finishRequest(key)
	}
	defer c.connections.protectConnection(c.request.Context())()
	defer c.releaseMemory()
	return route.serve(c)
}
