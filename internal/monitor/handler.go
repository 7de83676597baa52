package monitor

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/lodestone/fleet"
)

const (
	// pageSampleInterval is the least time between two rounds of requests to
	// the fleet, however many pages are open.
	pageSampleInterval = 400 * time.Millisecond
	pageFetchTimeout   = time.Second
)

//go:embed page
var embeddedFiles embed.FS

// Source is the server that a handler describes. Its functions must be safe for concurrent use.
type Source struct {
	Metrics   *Metrics
	GetFleet  func() *fleet.Fleet
	GetReport func() *Report
}

// NewHandler returns the routes of a server's status listener. All are GET;
// docs/operations.md lists them.
func NewHandler(source Source) http.Handler {
	pageFiles, _ := fs.Sub(embeddedFiles, "page") // The name is a valid path.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(pageFiles))
	routes.Handle("GET /fleet.json", &fleetHandler{source: source})
	routes.Handle("GET "+probePath, &probeHandler{source: source})
	routes.Handle("GET /metrics", promhttp.HandlerFor(source.Metrics.newRegistry(source.GetReport), promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	routes.HandleFunc("GET "+statusPath, func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, encodeJSON(source.GetReport()))
	})
	routes.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintln(response, source.GetReport().State)
	})
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		state := source.GetReport().State
		if state != StateServing {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = fmt.Fprintln(response, state)
	})
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-store")
		routes.ServeHTTP(response, request)
	})
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // Reports hold only finite numbers and strings.
	return append(encoded, '\n')
}

func writeJSON(response http.ResponseWriter, encoded []byte) {
	response.Header().Set("Content-Type", "application/json")
	_, _ = response.Write(encoded)
}

// fleetHandler samples the fleet only while a page asks, so an idle server sends no status request.
type fleetHandler struct {
	source Source

	mutex     sync.Mutex
	history   History
	encoded   []byte
	sampledAt time.Time
}

func (h *fleetHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	writeJSON(response, h.sampleFleet(context.WithoutCancel(request.Context())))
}

func (h *fleetHandler) sampleFleet(ctx context.Context) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.sampledAt) >= pageSampleInterval {
		report := FetchFleetReport(ctx, h.source.GetFleet(), pageFetchTimeout)
		h.history.Add(report)
		h.sampledAt = time.Now()
		h.encoded = encodeJSON(struct {
			*FleetReport
			History History `json:"history"`
		}{report, h.history})
	}
	return h.encoded
}
