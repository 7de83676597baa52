package walletapi

import (
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/internal/transport"
	"example.com/lodestone/wallet"
)

const (
	// maxTenantRequests bounds the open requests and event streams of one hosted wallet.
	maxTenantRequests = 256
	// minOperatorRequests are admitted for administration, backups and metrics, however many the wallets have open.
	minOperatorRequests = 8
)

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
	// requestCount is the sum over tenants.
	requestCount int
}

// admitRequest counts a request for key until finishRequest, or returns wallet.ErrBusy. Requests share half
// of descriptorLimit, and a tenant gets no more of them than it leaves free.
func (t *tenantTable) admitRequest(key tenantKey, descriptorLimit int) (*tenant, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	limit := max(min(maxTenantRequests, descriptorLimit/2-t.requestCount), 0)
	if key.access != accessWallet {
		limit = max(limit, minOperatorRequests)
	}
	current := t.tenants[key]
	if current == nil {
		current = &tenant{memory: semaphore.NewWeighted(maxTenantWeight)}
	}
	if current.requestCount >= limit {
		return nil, fmt.Errorf("%w: wallet %.64q has %d open requests and event streams, and the daemon %d, which is the limit; nothing was changed, repeat the request",
			wallet.ErrBusy, key.walletID, current.requestCount, t.requestCount)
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

// serveWithinLimits serves route for c, whose token is valid, within the share of its tenant.
func (c *call) serveWithinLimits(route route) (err error) {
	if key := (tenantKey{c.request.PathValue(walletParameter), c.getToken(), route.access}); c.host != nil {
		if c.tenant, err = c.tenants.admitRequest(key, transport.GetDescriptorLimit()); err != nil {
			return err
		}
		defer c.tenants.finishRequest(key)
	}
	defer c.connections.protectConnection(c.request.Context())()
	defer c.releaseMemory()
	return route.serve(c)
}
