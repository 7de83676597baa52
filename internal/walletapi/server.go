// Package walletapi serves one wallet, or a host of many, over HTTP and JSON. openapi.yaml describes
// the routes. Results are the types of package wallet, which the CLI also prints.
package walletapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/wallet"
)

const (
	maxHeaderSize     = 16 << 10
	readHeaderTimeout = 10 * time.Second
	// transferTimeout bounds the reading of one request, and the writing of one response or event.
	transferTimeout = 2 * time.Minute
	// abortTimeout is the time in which an aborted request can write its error.
	abortTimeout = 2 * time.Second
)

// Options configures [Serve].
type Options struct {
	// Token is the bearer token that can spend; see [LoadOrCreateToken].
	Token string
	// MetricsToken is a bearer token that only /metrics accepts. It may be empty.
	MetricsToken string
	// BackupToken is a bearer token that only the backup routes accept. It may be empty.
	BackupToken string
	// Passphrase encrypts every backup, unless it is empty.
	Passphrase string
	// Control is nil, or a result of [ListenOnControlSocket].
	Control net.Listener
	// AllowedHosts lists the Host names to accept besides localhost and loopback addresses.
	AllowedHosts []string
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// ShutdownTimeout is the time that running requests get to finish.
	ShutdownTimeout time.Duration
	// Logger receives one record for each request, without its URL, headers or body.
	Logger *slog.Logger
}

// backend is what a daemon serves.
type backend interface {
	Run(ctx context.Context) error
	WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
}

// Serve answers requests on listener and runs w's background work until ctx ends
// or w's storage fails. It then closes listener and the event streams, and waits
// up to options.ShutdownTimeout for running requests. Those that remain fail with
// the code shutting_down, and their transfers stay stored. Serve does not close w.
func Serve(ctx context.Context, listener net.Listener, w *wallet.Wallet, options Options) error {
	s := newService(options)
	s.backend = w
	s.metrics.addBalance(w)
	return s.run(ctx, listener, append(listWalletRoutes(), listDaemonRoutes()...))
}

func (s *service) run(ctx context.Context, listener net.Listener, routes []route) error {
	group, ctx := errgroup.WithContext(ctx)
	s.stopping = ctx.Done()
	workContext, abortWork := context.WithCancel(context.WithoutCancel(ctx))
	defer abortWork()
	if s.options.TLS != nil {
		listener = tls.NewListener(listener, s.options.TLS)
	}
	var servers []*http.Server
	startServer := func(listener net.Listener, routes []route) {
		server := &http.Server{
			Handler:           s.buildHandler(routes),
			BaseContext:       func(net.Listener) context.Context { return workContext },
			ErrorLog:          slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelWarn),
			MaxHeaderBytes:    maxHeaderSize,
			ReadHeaderTimeout: readHeaderTimeout,
			ReadTimeout:       transferTimeout,
		}
		servers = append(servers, server)
		group.Go(func() error {
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		})
	}
	startServer(listener, routes)
	if s.options.Control != nil {
		startServer(s.options.Control, listControlRoutes())
	}
	group.Go(func() error { return s.backend.Run(workContext) })
	group.Go(func() (err error) {
		<-ctx.Done()
		s.options.Logger.Info("shutting down")
		defer abortWork()
		defer time.AfterFunc(s.options.ShutdownTimeout, abortWork).Stop()
		shutdownContext, cancel := context.WithTimeout(context.Background(), s.options.ShutdownTimeout+abortTimeout)
		defer cancel()
		for _, server := range servers {
			if server.Shutdown(shutdownContext) != nil {
				err = errors.Join(err, server.Close())
			}
		}
		return err
	})
	return group.Wait()
}
