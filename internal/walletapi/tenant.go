package walletapi

import (
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/wallet"
)

// maxTenantRequests bounds the open requests and event streams of one hosted wallet.
const maxTenantRequests = 256

// tenant is the share of a host that the requests for one wallet, or for the host itself, may use.
type tenant struct {
	requestCount int
	// memory admits maxTenantWeight.
	memory *semaphore.Weighted
}

// tenantTable holds the tenants that have open requests. It is safe for concurrent use.
type tenantTable struct {
	mutex   sync.Mutex
	tenants map[string]*tenant
}

// admitRequest counts a request for walletID until finishRequest, or returns wallet.ErrBusy.
func (t *tenantTable) admitRequest(walletID string) (*tenant, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.tenants[walletID]
	if current == nil {
		current = &tenant{memory: semaphore.NewWeighted(maxTenantWeight)}
		t.tenants[walletID] = current
	} else if current.requestCount == maxTenantRequests {
		return nil, fmt.Errorf("%w: wallet %.64q has %d open requests and event streams, which is the limit; nothing was changed, repeat the request",
			wallet.ErrBusy, walletID, maxTenantRequests)
	}
	current.requestCount++
	return current, nil
}

func (t *tenantTable) finishRequest(walletID string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tenants[walletID].requestCount--; t.tenants[walletID].requestCount == 0 {
		delete(t.tenants, walletID)
	}
}

// serveWithinLimits runs serve for c, whose token is valid, within the share of its tenant.
func (c *call) serveWithinLimits(serve serveFunc) (err error) {
	if walletID := c.request.PathValue(walletParameter); c.host != nil {
		if c.tenant, err = c.tenants.admitRequest(walletID); err != nil {
			return err
		}
		defer c.tenants.finishRequest(walletID)
	}
	defer c.connections.protectConnection(c.request.Context())()
	defer c.releaseMemory()
	return serve(c)
}
