package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/vfs"
)

// The control socket is a Unix socket in the runtime directory, so only the
// server's own user and root, on its own machine, can request a snapshot or order an adoption.
// It also serves the status routes, for a machine that cannot reach its published address.
const (
	controlSocketName = "control"
	processLockName   = "process.lock"
	maxControlBody    = 8 << 10
	// controlCheckInterval is how often a server checks that its runtime directory still exists.
	controlCheckInterval = time.Second
)

// controlServer holds the lock of the runtime directory and serves its control socket, if it has one.
type controlServer struct{ lock, service io.Closer }

func (c *controlServer) Close() {
	if c.service != nil {
		_ = c.service.Close()
	}
	if c.lock != nil {
		_ = c.lock.Close()
	}
	*c = controlServer{}
}

// startControlServer replaces p.control, and creates the runtime directory if it is missing.
func (p *process) startControlServer() (err error) {
	p.control.Close()
	if p.hasDefaultRuntimeDirectory {
		if err := claimDefaultRuntimeDirectory(p.Fleet.ID, p.self, p.RuntimeDirectory); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(p.RuntimeDirectory, 0o700); err != nil {
		return fmt.Errorf("runtime directory: %w", err)
	}
	if p.control.lock, err = vfs.OS.Lock(filepath.Join(p.RuntimeDirectory, processLockName)); err != nil {
		return fmt.Errorf("start server %d: %w", p.self, err)
	}
	socketPath := filepath.Join(p.RuntimeDirectory, controlSocketName)
	_ = os.Remove(socketPath) // Left by a killed process. If it stays, Listen fails.
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		p.Logger.Warn("no control socket, so no snapshots; its path may be too long", "error", err)
		return nil
	}
	if err := os.Chmod(socketPath, 0o600); err != nil {
		return errors.Join(err, listener.Close())
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /snapshot", p.handleSnapshot)
	routes.HandleFunc("POST /adopt", p.handleAdoptionOrder)
	routes.Handle("GET /", p.statusHandler)
	p.control.service = serveHTTP(&http.Server{Handler: routes}, listener)
	return nil
}

// maintainControlServer restarts the control server whenever its files have been removed, until ctx ends.
func (p *process) maintainControlServer(ctx context.Context) {
	for ticks := time.Tick(controlCheckInterval); waitForValue(ctx, ticks); {
		name := processLockName
		if p.control.service != nil {
			name = controlSocketName
		}
		if _, err := os.Lstat(filepath.Join(p.RuntimeDirectory, name)); errors.Is(err, fs.ErrNotExist) {
			p.Logger.Warn("the runtime directory was cleared, so the next start will be a recovery", "runtime_directory", p.RuntimeDirectory)
			if err := p.startControlServer(); err != nil {
				p.Logger.Error("cannot recreate the control socket", "error", err)
			}
		}
	}
}

func (p *process) handleSnapshot(response http.ResponseWriter, httpRequest *http.Request) {
	var request SnapshotRequest
	var path string
	err := json.NewDecoder(http.MaxBytesReader(response, httpRequest.Body, maxControlBody)).Decode(&request)
	if err == nil {
		path, err = p.writeSnapshot(request)
	}
	p.health.isSnapshotFailing.Store(err != nil)
	if err != nil {
		p.metrics.SnapshotFailures.Inc()
		p.Logger.Error("snapshot failed", "error", err)
		http.Error(response, err.Error(), http.StatusConflict)
		return
	}
	p.Logger.Info("snapshot written", "destination", path)
	_, _ = io.WriteString(response, path)
}

func (p *process) handleAdoptionOrder(response http.ResponseWriter, _ *http.Request) {
	fencedCount, err := 0, server.ErrNotServing
	if running := p.running.Load(); running != nil {
		fencedCount, err = running.node.OrderAdoption()
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusConflict)
		return
	}
	p.Logger.Warn("the operator has ordered the adoption of newer records", "fenced_coins", fencedCount)
	_, _ = fmt.Fprint(response, fencedCount)
}

// WithLocalServer returns ctx for the requests of package monitor. If a server of description uses
// dataDirectory and the default runtime directory, they reach it through its control socket.
func WithLocalServer(ctx context.Context, description *fleet.Fleet, dataDirectory string) context.Context {
	user := fileowner.Find(filepath.Dir(dataDirectory)) // A stat of dataDirectory would hang on a stalled volume.
	for index, listed := range description.Servers {
		runtimeDirectory := getUserRuntimeDirectory(user, description.ID, coin.ServerIndex(index), dataDirectory)
		socketPath := filepath.Join(runtimeDirectory, controlSocketName)
		_, err := os.Lstat(socketPath)
		// Any user can create a directory of that name.
		if err == nil && fileowner.Find(runtimeDirectory).UserID == user.UserID {
			return monitor.WithLocalServer(ctx, listed.StatusAddress, socketPath)
		}
	}
	return ctx
}

// dialControlSocket waits for a server that is starting, or is about to recreate its socket.
func dialControlSocket(ctx context.Context, runtimeDirectory string) (net.Conn, error) {
	for deadline := time.Now().Add(3 * controlCheckInterval); ; {
		connection, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(runtimeDirectory, controlSocketName))
		if err == nil {
			return connection, nil
		}
		if time.Now().After(deadline) || !waitForValue(ctx, time.After(controlCheckInterval/10)) {
			return nil, fmt.Errorf("%w; expected the server's user or root, and the server's --runtime-dir", err)
		}
	}
}

// RequestSnapshot makes the server that uses runtimeDirectory write a snapshot,
// and returns its absolute path. A nil error means that the snapshot is durable.
func RequestSnapshot(ctx context.Context, runtimeDirectory string, request SnapshotRequest) (path string, err error) {
	if request.Destination, err = filepath.Abs(request.Destination); err != nil {
		return "", err
	}
	body, _ := json.Marshal(request) // It holds a string and an integer.
	return postControlRequest(ctx, runtimeDirectory, "snapshot", body)
}

// OrderAdoption calls [server.Node.OrderAdoption] in the server that uses runtimeDirectory.
func OrderAdoption(ctx context.Context, runtimeDirectory string) (fencedCount int, err error) {
	reply, err := postControlRequest(ctx, runtimeDirectory, "adopt", nil)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(reply)
}

func postControlRequest(ctx context.Context, runtimeDirectory, route string, body []byte) (reply string, err error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://control/"+route, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := (&http.Transport{
		DisableKeepAlives: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return dialControlSocket(ctx, runtimeDirectory)
		},
	}).RoundTrip(httpRequest)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	message, err := io.ReadAll(io.LimitReader(response.Body, maxControlBody))
	if response.StatusCode != http.StatusOK {
		return "", errors.New(strings.TrimSpace(string(message)))
	}
	return string(message), err
}
