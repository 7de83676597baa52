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
	"example.com/lodestone/webhook"
)

const (
	maxHeaderSize     = 16 << 10
	readHeaderTimeout = 10 * time.Second
	// transferTimeout bounds the reading of one request, and the writing of one response or event.
	transferTimeout = 2 * time.Minute
	// abortTimeout is the time in which an aborted request can write its error.
	abortTimeout = 2 * time.Second
	// failoverAbortTimeout replaces both timeouts of a daemon without the lease, whose requests cannot succeed.
	failoverAbortTimeout = 250 * time.Millisecond
	// reloadInterval is how often the configuration is read. Unlike a change notification, a read follows a replaced symbolic link.
	reloadInterval = time.Second
)

// Options configures [Serve].
type Options struct {
	Credentials *Credentials
	// UpdateMemoryLimit returns the bytes that the process may use now, or is nil if there is no limit.
	UpdateMemoryLimit func() int64
	// Passphrase encrypts every backup, unless it is empty.
	Passphrase string
	// Directory holds the temporary files of slow uploads, and of a backup for an HTTP/1.0 client.
	// It should be the wallet's, which holds the same secrets.
	Directory string
	// Control is nil, or a result of [ListenOnControlSocket].
	Control net.Listener
	// AllowedHosts lists the Host names to accept besides localhost and loopback addresses.
	AllowedHosts []string
	// ShutdownTimeout is the time that running requests get to finish.
	ShutdownTimeout time.Duration
	// MintKeyPath is the file with the fleet's mint key, with which the administrator of a host mints, or empty.
	MintKeyPath string
	// Webhook, unless it is nil, gets every event of the log.
	Webhook *webhook.Sender
	// Logger receives one record for each request, without its URL, headers or body.
	Logger *slog.Logger
}

// backend is what a daemon serves.
type backend interface {
	Run(ctx context.Context) error
	Err() error
	WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
}

// Serve answers requests on listener and runs w's background work until ctx ends
// or w's storage fails. It then closes listener and the event streams, and waits
// up to options.ShutdownTimeout for running requests. Those that remain fail with
// the code shutting_down, and their transfers stay stored. Serve does not close w.
func Serve(ctx context.Context, listener net.Listener, w *wallet.Wallet, options Options) error {
	eventLog, err := w.EventLog()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	s := newService(options)
	s.backend, s.eventLog = w, eventLog
	s.metrics.addWallet(w)
	return s.run(ctx, listener, append(listWalletRoutes(), listDaemonRoutes()...))
}

func (s *service) run(ctx context.Context, listener net.Listener, routes []route) error {
	group, ctx := errgroup.WithContext(ctx)
	s.stopping = ctx.Done()
	workContext, abortWork := context.WithCancel(context.WithoutCancel(ctx))
	defer abortWork()
	if credentials := s.options.Credentials; credentials.files.Certificate != "" {
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: credentials.getCertificate})
	}
	var servers []*http.Server
	startServer := func(listener net.Listener, routes []route) {
		server := &http.Server{
			Handler:           s.buildHandler(routes),
			BaseContext:       func(net.Listener) context.Context { return workContext },
			ConnContext:       s.connections.trackConnection,
			ConnState:         s.connections.observeState,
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
	if s.options.Webhook != nil {
		deliverEvents := s.prepareWebhook()
		group.Go(func() error { return deliverEvents(workContext) })
	}
	startServer(listener, routes)
	if s.options.Control != nil {
		startServer(s.options.Control, listControlRoutes(s.host != nil))
	}
	group.Go(func() error { s.followConfiguration(ctx); return nil })
	if s.tokens != nil {
		group.Go(func() error {
			select {
			case err := <-s.tokens.failures:
				return err
			case <-ctx.Done():
				return nil
			}
		})
	}
	group.Go(func() error { return s.backend.Run(workContext) })
	group.Go(func() (err error) {
		<-ctx.Done()
		defer abortWork()
		workTimeout, closeTimeout := s.options.ShutdownTimeout, s.options.ShutdownTimeout+abortTimeout
		if errors.Is(s.backend.Err(), wallet.ErrUnavailable) {
			workTimeout, closeTimeout = 0, failoverAbortTimeout
		} else {
			s.options.Logger.Info("shutting down")
		}
		defer time.AfterFunc(workTimeout, abortWork).Stop()
		shutdownContext, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		s.connections.closeUnusedConnections()
		for _, server := range servers {
			if server.Shutdown(shutdownContext) != nil {
				err = errors.Join(err, server.Close())
			}
		}
		return err
	})
	return group.Wait()
}

// followConfiguration reloads the credentials and the memory limit until ctx ends. It logs each cause of a failure once.
func (s *service) followConfiguration(ctx context.Context) {
	for loggedCause := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadInterval):
		}
		s.updateMemoryLimit()
		tokens := s.options.Credentials.getTokens()
		err := s.options.Credentials.reloadFiles()
		if s.options.Credentials.getTokens() != tokens {
			s.endRevokedCalls("")
		}
		if err == nil {
			loggedCause = ""
		} else if err.Error() != loggedCause {
			loggedCause = err.Error()
			s.options.Logger.Error("a credential file is invalid, and its content is not in use", "error", err)
		}
	}
}
