package monitor

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/lodestone/fleet"
)

//go:embed page
var embeddedFiles embed.FS

// Source is the server that a handler describes. Its functions must be safe for concurrent use.
type Source struct {
	Metrics   *Metrics
	GetFleet  func() *fleet.Fleet
	GetStatus func() *Status
	// GetCoinScanner returns nil except in StateServing.
	GetCoinScanner func() CoinScanner
	// SocketPath, if not empty, is a Unix socket that also serves the handler.
	SocketPath string
}

// NewHandler returns the routes of a server's status listener. All are GET;
// docs/operations.md lists them.
func NewHandler(source Source) http.Handler {
	pageFiles, _ := fs.Sub(embeddedFiles, "page") // The name is a valid path.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(pageFiles))
	fleetView, fleetRegistry := &fleetHandler{source: source, timeout: fleetFetchTimeout}, prometheus.NewRegistry()
	fleetRegistry.MustRegister(fleetView)
	routes.Handle("GET /fleet.json", fleetView)
	routes.Handle("GET /metrics/fleet", promhttp.HandlerFor(fleetRegistry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	routes.Handle("GET "+coinListsPath, &coinListsHandler{source: source})
	routes.HandleFunc("GET "+coinPath, source.serveCoin)
	routes.Handle("GET "+probePath, &probeHandler{source: source})
	routes.Handle("GET /metrics", promhttp.HandlerFor(source.Metrics.newRegistry(source.GetStatus), promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	routes.HandleFunc("GET "+statusPath, func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, encodeJSON(source.GetStatus()))
	})
	routes.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintln(response, source.GetStatus().State)
	})
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		state := source.GetStatus().State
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
	encoded, _ := json.Marshal(value) // A status holds only finite numbers and strings.
	return append(encoded, '\n')
}

func writeJSON(response http.ResponseWriter, encoded []byte) {
	response.Header().Set("Content-Type", "application/json")
	_, _ = response.Write(encoded)
}
