package monitor

import (
	"context"
	"net"
	"net/http"
	"time"

	"example.com/lodestone/internal/transport"
)

var statusDialer transport.Dialer

// statusClient uses no proxy and follows no redirect, so it reaches only the addresses that it is given.
var statusClient = &http.Client{
	Transport:     &http.Transport{DialContext: statusDialer.DialContext, IdleConnTimeout: 10 * time.Second},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// startTimeout returns a context for requests to address that ends timeout after the address is resolved,
// so that a slow name server is not taken for a silent server.
func startTimeout(ctx context.Context, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	_, _ = statusDialer.Resolve(ctx, address) // The request reports the error.
	return context.WithTimeout(ctx, timeout)
}

type localServerKey struct{}

type localServer struct {
	address   string
	transport *http.Transport
}

// WithLocalServer returns a context whose requests for statusAddress first try the Unix socket at socketPath.
// Behind a NAT without hairpinning, a machine cannot reach its own published address.
func WithLocalServer(ctx context.Context, statusAddress, socketPath string) context.Context {
	return context.WithValue(ctx, localServerKey{}, localServer{statusAddress, &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketPath)
		},
	}})
}

// sendStatusRequest uses the published address unless a local server answers. A socket may be left
// from a server that has moved, or belong to a release that does not serve its status there.
func sendStatusRequest(request *http.Request) (*http.Response, error) {
	local, _ := request.Context().Value(localServerKey{}).(localServer)
	if local.transport != nil && local.address == request.URL.Host {
		response, err := local.transport.RoundTrip(request)
		if err == nil && response.StatusCode != http.StatusNotFound {
			return response, nil
		}
		if err == nil {
			_ = response.Body.Close()
		}
	}
	return statusClient.Do(request)
}
