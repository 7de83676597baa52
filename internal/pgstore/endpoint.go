package pgstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// retryStallTimeout applies to the attempts that follow the first one at an endpoint, or run beside it.
	retryStallTimeout = DefaultLease
	// comparisonTimeout is how long a session waits for the other endpoints, one of which may have a later timeline.
	comparisonTimeout = time.Second
)

// endpoint is one address of a host of the URL. For a Unix socket, address is host.
type endpoint struct {
	host, address string
	port          uint16
}

func (e endpoint) String() string { return net.JoinHostPort(e.address, strconv.Itoa(int(e.port))) }

// listHosts returns an entry for each host and, depending on sslmode, for each of its attempts with and without TLS.
func listHosts(config *pgconn.Config) []*pgconn.FallbackConfig {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	return append([]*pgconn.FallbackConfig{first}, config.Fallbacks...)
}

// restrictConfig makes config, from which e is, connect only to e.
func (e endpoint) restrictConfig(config *pgconn.Config) {
	hosts := slices.DeleteFunc(listHosts(config), func(other *pgconn.FallbackConfig) bool {
		return other.Host != e.host || other.Port != e.port
	})
	if len(hosts) > 0 { // A service file may have changed.
		config.Host, config.Port, config.TLSConfig, config.Fallbacks = e.host, e.port, hosts[0].TLSConfig, hosts[1:]
		config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{e.address}, nil }
	}
}

// resolveEndpoints also returns an error for each host without an address.
func resolveEndpoints(ctx context.Context, config *pgconn.Config) (endpoints []endpoint, errs []error) {
	hosts := slices.CompactFunc(listHosts(config), func(a, b *pgconn.FallbackConfig) bool {
		return a.Host == b.Host && a.Port == b.Port
	})
	for _, host := range hosts {
		addresses := []string{host.Host}
		if network, _ := pgconn.NetworkAddress(host.Host, host.Port); network != "unix" {
			var err error
			if addresses, err = config.LookupFunc(ctx, host.Host); err != nil {
				errs = append(errs, err)
			}
		}
		for _, address := range addresses {
			endpoints = append(endpoints, endpoint{host.Host, address, host.Port})
		}
	}
	return endpoints, errs
}

// attemptResult has a session or an error. index is that of the endpoint.
type attemptResult struct {
	session *session
	err     error
	index   int
	isFirst bool
}

// isPreferredTo puts a promoted replica before an old primary that accepts writes again, and then follows the URL.
func (r attemptResult) isPreferredTo(other attemptResult) bool {
	if r.session == nil || other.session == nil {
		return r.session != nil
	}
	if r.session.walTimeline != other.session.walTimeline {
		return r.session.walTimeline > other.session.walTimeline
	}
	return r.index < other.index
}

// openSession tries all endpoints of the URL at once, until one accepts writes or each has failed.
// Its error wraps [ErrConfig] or rowstore.ErrUnavailable.
func (c *Config) openSession(ctx context.Context) (*session, error) {
	parsed, err := parseURL(c.URL)
	if err != nil {
		return nil, err
	}
	endpoints, errs := resolveEndpoints(ctx, &parsed.ConnConfig.Config)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult)
	for index, server := range endpoints {
		go c.runAttempts(ctx, server, index, results)
	}
	var best attemptResult
	for pendingCount := len(endpoints); pendingCount > 0 && ctx.Err() == nil; {
		select {
		case <-ctx.Done():
			errs = append(errs, ctx.Err())
		case result := <-results:
			if result.isFirst {
				pendingCount, errs = pendingCount-1, append(errs, result.err)
			}
			if result.isPreferredTo(best) {
				best, result = result, best
				defer time.AfterFunc(comparisonTimeout, cancel).Stop()
			}
			result.session.close()
		}
	}
	if best.session == nil {
		return nil, classifyAttempts(append(errs, ctx.Err()))
	}
	return best.session, nil
}

// runAttempts sends results until ctx ends. The first attempt outwaits a slow server. Later ones notice
// that the server was promoted or has become reachable, while any first attempt still waits.
func (c *Config) runAttempts(ctx context.Context, server endpoint, index int, results chan<- attemptResult) {
	attempt := func(stallTimeout time.Duration, isFirst bool) bool {
		opened, err := c.connectTo(ctx, server, stallTimeout)
		select {
		case results <- attemptResult{opened, err, index, isFirst}:
		case <-ctx.Done():
			opened.close()
		}
		return err == nil
	}
	firstResult := make(chan bool, 1)
	go func() { firstResult <- attempt(maxStallTimeout, true) }()
	for delay, isConnected := retryStallTimeout, false; !isConnected; delay = reconnectInterval {
		select {
		case <-ctx.Done():
			return
		case isConnected = <-firstResult:
		case <-time.After(delay):
			isConnected = attempt(retryStallTimeout, false)
		}
	}
}

// classifyAttempts joins the errors of all endpoints, of which some may be nil. They mean [ErrConfig] if a server has
// refused the password, or each has refused the client. Otherwise the right server may only be down.
func classifyAttempts(errs []error) error {
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	if index := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, ErrConfig) }); index >= 0 {
		return errs[index]
	}
	err := errors.Join(errs...)
	if slices.ContainsFunc(errs, isWrongPassword) || !slices.ContainsFunc(errs, isPassing) {
		return fmt.Errorf("%w: %w", ErrConfig, err)
	}
	return wrapUnavailable(err)
}
