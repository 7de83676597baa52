package walletapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"example.com/lodestone/wallet"
)

// reopenDelay follows a host that has lost its database while it was being opened.
const reopenDelay = 200 * time.Millisecond

var errStandby = fmt.Errorf("%w: this daemon does not hold the lease; "+
	"repeat the request, with the same idempotency key, at the daemon whose %s answers 200",
	wallet.ErrUnavailable, readinessPath)

// Failover serves a host on PostgreSQL while this process holds the lease, and stands by otherwise.
type Failover struct {
	// OpenHost waits for the lease.
	OpenHost func(ctx context.Context) (*wallet.Host, error)
	// ServeHost calls [ServeHost] for one term.
	ServeHost func(ctx context.Context, listener net.Listener, host *wallet.Host) error
	// Options are those of the standby.
	Options Options
}

// Serve answers requests on listener until ctx ends, or until an error that a further term would not
// correct. It closes listener.
func (f Failover) Serve(ctx context.Context, listener net.Listener) error {
	shared := shareListener(listener)
	defer shared.close()
	// While its requests finish, a stopping daemon refuses connections, so that their clients try the other one.
	defer context.AfterFunc(ctx, shared.close)()
	// The host does not wait for the connections of the standby to close.
	var standbys sync.WaitGroup
	defer standbys.Wait()
	for hasServed := false; ; hasServed = true {
		standbyContext, stopStandby := context.WithCancel(ctx)
		standbyListener := shared.lend()
		standbys.Go(func() { f.serveStandby(standbyContext, standbyListener) })
		host, err := f.waitForHost(ctx, hasServed)
		stopStandby()
		<-standbyListener.closed
		if err == nil {
			err = f.serveTerm(ctx, shared.lend(), host)
		}
		switch isUnavailable := errors.Is(err, wallet.ErrUnavailable); {
		case ctx.Err() != nil && (isUnavailable || errors.Is(err, ctx.Err())):
			return nil
		case !isUnavailable:
			return err
		}
		f.Options.Logger.Warn("the host has lost its database, so this daemon stands by", "error", err)
	}
}

// waitForHost repeats a failure that may pass. After a term, all files have been valid, so most failures may.
func (f Failover) waitForHost(ctx context.Context, hasServed bool) (*wallet.Host, error) {
	for {
		host, err := f.OpenHost(ctx)
		isPermanent := !hasServed && !isResourceShortage(err) ||
			errors.Is(err, wallet.ErrDatabaseConfig) || errors.Is(err, wallet.ErrCorrupt)
		if err == nil || isPermanent && !errors.Is(err, wallet.ErrUnavailable) || ctx.Err() != nil {
			return host, err
		}
		f.Options.Logger.Warn("the host did not open, and will be opened again", "error", err)
		time.Sleep(reopenDelay)
	}
}

// isResourceShortage reports whether the system lacks descriptors, memory or buffers, which says nothing about the files.
func isResourceShortage(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && (errno.Temporary() || errno == syscall.ENOMEM || errno == syscall.ENOBUFS)
}

func (f Failover) serveTerm(ctx context.Context, listener net.Listener, host *wallet.Host) error {
	defer listener.Close()
	err := f.ServeHost(ctx, listener, host)
	if errors.Is(host.Err(), wallet.ErrUnavailable) {
		err = host.Err()
	}
	return cmp.Or(err, host.Close())
}

func (f Failover) serveStandby(ctx context.Context, listener net.Listener) {
	defer listener.Close()
	s := newService(Options{
		Credentials: f.Options.Credentials, UpdateMemoryLimit: f.Options.UpdateMemoryLimit,
		AllowedHosts: f.Options.AllowedHosts, Logger: f.Options.Logger,
	})
	s.backend = standbyBackend{}
	if err := s.run(ctx, listener, listDaemonRoutes()); err != nil {
		f.Options.Logger.Error("the standby has stopped answering", "error", err)
	}
}

// standbyBackend is the backend of a daemon without a host.
type standbyBackend struct{}

func (standbyBackend) Err() error { return errStandby }

func (standbyBackend) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (standbyBackend) WriteBackup(context.Context, io.Writer, wallet.BackupOptions) error {
	return errStandby
}

// checkLease returns an error that wraps wallet.ErrUnavailable if another daemon may have taken over.
// It precedes the check of a request's token, which that daemon may have replaced.
func (c *call) checkLease() error {
	if isServedByStandby(c.request.Pattern) {
		return nil
	}
	if err := c.backend.Err(); errors.Is(err, wallet.ErrUnavailable) {
		c.response.Header().Set("Connection", "close") // A balancer then selects a daemon again.
		return errStandby
	}
	return nil
}

func isServedByStandby(pattern string) bool { return pattern == healthPath || pattern == metricsPath }

// isProbe reports whether a request for pattern comes from a load balancer or an orchestrator.
func isProbe(pattern string) bool { return pattern == healthPath || pattern == readinessPath }

func (c *call) getReadiness() (map[string]string, error) {
	if err := c.backend.Err(); err != nil {
		return nil, errShuttingDown // checkLease has excluded a standby. The cause is not for a caller without a token.
	}
	return c.getHealth()
}

func (s *service) addReadinessGauge() {
	s.metrics.addGauge("ready", "1 if the daemon serves, and 0 if it is a standby.", nil, func() int {
		return convertToInteger(s.backend.Err() == nil)
	})
}

func convertToInteger(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}
