package walletapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// The control socket lets commands reach the daemon that has locked a wallet directory,
// whatever its address and token are. Only the daemon's user can connect to it.
const controlSocketName = "control.socket"

// ListenOnControlSocket returns the listener for [Options.Control]. The caller must hold the lock of directory.
func ListenOnControlSocket(directory string) (net.Listener, error) {
	path := filepath.Join(directory, controlSocketName)
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == os.ModeSocket {
		_ = os.Remove(path) // A killed daemon left it. If it stays, Listen fails.
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func listControlRoutes(isHost bool) []route {
	routes := []route{
		{http.MethodPost, backupPath, accessPublic, nil, false, (*call).serveControlBackup},
		buildEventLogRoute(accessPublic),
	}
	if !isHost {
		return routes
	}
	return append(routes, buildTransferRoute(accessPublic), buildMintRoute(accessPublic),
		route{http.MethodGet, HostBalancePath, accessPublic, nil, false, serveJSON((*call).getHostBalance)})
}

// controlBackupRequest carries the passphrase as bytes, because a passphrase file need not be UTF-8.
type controlBackupRequest struct {
	Passphrase  []byte `json:"passphrase"`
	SeedOnly    bool   `json:"seed_only"`
	SkipDamaged bool   `json:"skip_damaged,omitempty"`
}

// serveControlBackup differs from serveBackup in that it accepts the daemon's own passphrase, as the command does.
func (c *call) serveControlBackup() error {
	var body controlBackupRequest
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return err
	}
	passphrase := cmp.Or(c.options.Passphrase, string(body.Passphrase))
	if len(body.Passphrase) > 0 && walletstore.NormalizePassphrase(string(body.Passphrase)) != walletstore.NormalizePassphrase(passphrase) {
		return errUnauthorized
	}
	return c.streamBackup(c.backend, wallet.BackupOptions{Passphrase: passphrase, SeedOnly: body.SeedOnly, SkipDamaged: body.SkipDamaged})
}

// Daemon is the client of a running daemon's control socket.
type Daemon struct{ socketPath string }

// FindDaemon returns the daemon that serves directory, if there is one.
func FindDaemon(ctx context.Context, directory string) (daemon Daemon, isRunning bool) {
	daemon.socketPath = filepath.Join(directory, controlSocketName)
	connection, err := daemon.dial(ctx, "", "")
	return daemon, err == nil && connection.Close() == nil
}

func (d Daemon) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", d.socketPath)
}

// WriteBackup copies a backup to output. If the daemon has a passphrase, that encrypts
// the backup, and any other options.Passphrase is [wallet.ErrWrongPassphrase].
func (d Daemon) WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) (isEncrypted bool, err error) {
	body := controlBackupRequest{[]byte(options.Passphrase), options.SeedOnly, options.SkipDamaged}
	response, err := d.send(ctx, DaemonRequest{Method: http.MethodPost, Path: backupPath, Body: body})
	if err != nil {
		return false, fmt.Errorf("ask the daemon for a backup: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return false, fmt.Errorf("%w: the daemon runs with another one", wallet.ErrWrongPassphrase)
	} else if response.StatusCode != http.StatusOK {
		var failure errorResponse
		_ = json.NewDecoder(response.Body).Decode(&failure) // The status remains.
		return false, fmt.Errorf("the daemon answered with status %d: %s", response.StatusCode, failure.Message)
	}
	if _, err := io.Copy(output, response.Body); err != nil {
		return false, fmt.Errorf("copy the daemon's backup: %w", err)
	}
	return response.Header.Get(encryptedHeader) == "true", nil
}
