package walletapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/wallet"
)

// service holds what all requests share.
type service struct {
	options  Options
	backend  backend
	eventLog wallet.EventLog
	// host, tokens and sends are nil if backend is one wallet.
	host   *wallet.Host
	tokens *TokenStore
	sends  *sendQueue
	memory memoryBudget
	// budgetWaiterCount counts the calls that wait for memory, and that their tenant's share admits.
	budgetWaiterCount atomic.Int64
	pool              *memoryPool
	memoryLimit       atomic.Int64
	tenants           tenantTable
	connections       *connectionTable
	metrics           *metrics
	runningKeys       keyTable
	// runningCalls maps each running *call to a function that ends it if its token was replaced.
	runningCalls sync.Map
	// stopping is closed when the shutdown begins.
	stopping <-chan struct{}
}

func newService(options Options) *service {
	if options.UpdateMemoryLimit == nil {
		options.UpdateMemoryLimit = func() int64 { return math.MaxInt64 }
	}
	s := &service{
		options: options, memory: memoryBudget{semaphore.NewWeighted(totalWeight), maxQueueTime}, tenants: tenantTable{tenants: map[tenantKey]*tenant{}},
		pool: newMemoryPool(), metrics: newMetrics(),
	}
	s.connections = newConnectionTable(s.updateMemoryLimit())
	s.addReadinessGauge()
	return s
}

// call is one request and its response.
type call struct {
	// returnsQR adds a QR code to the payment of the response.
	returnsQR bool
	*service
	response http.ResponseWriter
	request  *http.Request
	// wallet is the wallet that the route acts on, if any.
	wallet    *wallet.Wallet
	tenantKey tenantKey
	tenant    *tenant
	reserved  reservation
	pooled    poolReservation
	// minLargeBodySize is the least size that a body above maxUnreservedSize reserves.
	minLargeBodySize int64
}

// serveFunc answers a call with the status 200, or returns an error before it writes anything.
type serveFunc func(*call) error

func (s *service) buildHandler(routes []route) http.Handler {
	routesByPath := map[string][]route{"/": nil}
	for _, route := range routes {
		routesByPath[route.path] = append(routesByPath[route.path], route)
	}
	onlyWallet, _ := s.backend.(*wallet.Wallet)
	mux := http.NewServeMux()
	for path, routes := range routesByPath {
		mux.HandleFunc(path, func(response http.ResponseWriter, request *http.Request) {
			(&call{service: s, response: response, request: request, wallet: onlyWallet}).serve(routes)
		})
	}
	return mux
}

// serve answers c with one of routes, which share a path, or with an error, and records the result.
func (c *call) serve(routes []route) {
	startTime := time.Now()
	c.response.Header().Set("Cache-Control", "no-store")
	c.response.Header().Set("X-Content-Type-Options", "nosniff")
	level, code, attributes := slog.LevelInfo, "ok", []any{"route", c.request.Pattern, "status", http.StatusOK}
	if err := c.dispatch(routes); err != nil {
		// net/http discards only a small body, and only to keep the connection.
		if size := c.request.ContentLength; size < 0 || size > maxUnreservedSize || size > 0 && c.request.Close {
			c.response.Header().Set("Connection", "close")
			defer c.discardBody()
		}
		// Without the lease, the state from which err derives may be outdated.
		reported, isRedacted := c.redactError(cmp.Or(c.checkLease(), c.explainCancellation(err)))
		kind := writeError(c.response, reported)
		code, attributes = kind.code, []any{"route", c.request.Pattern, "status", kind.status, "code", kind.code}
		if kind.status == http.StatusInternalServerError {
			level, attributes = slog.LevelError, append(attributes, "error", err)
		} else if isRedacted {
			attributes = append(attributes, "error", err)
		}
	}
	if c.request.Pattern == readinessPath || code == "ok" && isServedByStandby(c.request.Pattern) {
		level = slog.LevelDebug // Probes and scrapes would fill the log.
	}
	if c.host != nil && c.wallet != nil {
		attributes = append(attributes, "wallet", c.request.PathValue(walletParameter))
	}
	c.metrics.observeRequest(c.request.Pattern, code, time.Since(startTime))
	c.options.Logger.Log(c.request.Context(), level, "request", append(attributes, "duration", time.Since(startTime))...)
}

// dispatch checks the access, method, query and idempotency key, before any of the body is read.
func (c *call) dispatch(routes []route) error {
	if err := c.checkLease(); err != nil {
		return err
	}
	if len(routes) == 0 {
		return cmp.Or(c.checkAccess(accessDaemon), fmt.Errorf("%w: no such route; GET %s lists the routes", wallet.ErrNotFound, descriptionPath))
	}
	index := slices.IndexFunc(routes, func(r route) bool {
		// Some load balancers probe with HEAD.
		return r.method == c.request.Method || isProbe(r.path) && c.request.Method == http.MethodHead
	})
	route := routes[max(index, 0)]
	defer c.trackCall(route.access)()
	if err := c.checkAccess(route.access); err != nil {
		return err
	} else if index < 0 {
		for _, route := range routes {
			c.response.Header().Add("Allow", route.method)
		}
		return fmt.Errorf("%w: the method is %.16q, expected %s", errMethodNotAllowed, c.request.Method, strings.Join(c.response.Header()["Allow"], " or "))
	}
	err := checkQuery(c.request.URL.RawQuery, route.queryParameters)
	if route.requiresKey {
		err = cmp.Or(err, checkIdempotencyKey(c.request.Header.Values(keyHeader)))
	}
	if err != nil {
		return err
	}
	if isProbe(route.path) {
		return route.serve(c) // A probe has no token, and must not fail because of other requests.
	}
	if route.requiresKey {
		err = c.serveChange(route)
	} else {
		err = c.serveWithinLimits(route)
	}
	if errors.Is(err, context.Canceled) {
		return cmp.Or(c.checkRevocation(), err)
	}
	return err
}

// writeJSON ignores a failed write: the client is gone, and its retry gets the same result.
func writeJSON(response http.ResponseWriter, status int, value any) {
	setWriteDeadline(response)
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(value)
}

func setWriteDeadline(response http.ResponseWriter) {
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(transferTimeout)) // It fails only on a closed connection.
}
