//go:build unix

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/wallet"
)

// hostDaemon is a process of 'wallet serve'.
type hostDaemon struct {
	directory, url string
	command        *exec.Cmd
}

// testHost is the daemons of one host, and a client that repeats each request until one of them answers it.
type testHost struct {
	f         *testFleet
	directory string
	// databaseFlags is empty for a host in a file.
	databaseFlags      []string
	webhookFlags       []string
	administratorToken string
	client             *http.Client
	// attemptTimeout is how long the client waits for a daemon, which may be paused, before it tries another.
	attemptTimeout time.Duration

	mutex   sync.Mutex
	daemons []*hostDaemon
	// preferredIndex selects the daemon of the next attempt, modulo their number.
	preferredIndex atomic.Int64
	retryCount     atomic.Int64
}

// hostRequest has a line of the form "METHOD PATH". key is the idempotency key, or empty.
type hostRequest struct{ line, token, key, body string }

// hostResponse has the fields of all responses that the tests read.
type hostResponse struct {
	status          int
	Code            string            `json:"code"`
	ID              json.RawMessage   `json:"id"`
	Token           string            `json:"token"`
	Payment         string            `json:"payment"`
	IsRepeat        bool              `json:"is_repeat"`
	Saved           int               `json:"saved"`
	Owned           int               `json:"owned"`
	Sent            int               `json:"sent"`
	RestoreID       string            `json:"restore_id"`
	IsOpen          bool              `json:"is_open"`
	TokensSuspended bool              `json:"tokens_suspended"`
	Operations      []storedOperation `json:"operations"`
	Events          []wallet.LogEvent `json:"events"`
}

type storedOperation struct {
	ID   json.RawMessage `json:"id"`
	Kind string          `json:"kind"`
	Key  string          `json:"idempotency_key"`
}

func (f *testFleet) createHost() *testHost {
	transport := &http.Transport{MaxIdleConnsPerHost: 1024}
	h := &testHost{f: f, directory: f.t.TempDir(), client: &http.Client{Transport: transport}}
	h.attemptTimeout = 3 * time.Second
	f.t.Cleanup(transport.CloseIdleConnections)
	f.runCommand(cli.ExitOK, "wallet", "init", "--hosted", "--dir", h.directory, "--fleet", f.GetFleetPath())
	return h
}

// setDatabase makes later daemons and moves use the database at url.
func (h *testHost) setDatabase(url string) {
	passwordPath := filepath.Join(h.f.t.TempDir(), "password")
	requireNoError(h.f.t, os.WriteFile(passwordPath, []byte(testenv.PostgresPassword+"\n"), 0o600))
	h.databaseFlags = []string{"--database", url, "--database-password-file", passwordPath}
}

func (h *testHost) buildMoveArguments() []string {
	return append([]string{"wallet", "move-to-database", "--dir", h.directory}, h.databaseFlags...)
}

func (h *testHost) moveToDatabase(url string) {
	h.setDatabase(url)
	h.f.runCommand(cli.ExitOK, h.buildMoveArguments()...)
}

// createStandbyDirectory returns a directory with only what docs/hosts.md tells an operator to copy.
func (h *testHost) createStandbyDirectory() string {
	directory := h.f.t.TempDir()
	for _, name := range []string{"host.key", "fleet.toml", "api.token", "metrics.token", "backup.token"} {
		content, err := os.ReadFile(filepath.Join(h.directory, name))
		requireNoError(h.f.t, errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600)))
	}
	return directory
}

// startDaemon returns once the daemon listens. At the end of the test its log must lack the database's password.
func (h *testHost) startDaemon(directory string) *hostDaemon {
	t := h.f.t
	arguments := []string{"wallet", "serve", "--json", "--listen", "127.0.0.1:0", "--dir", directory}
	arguments = slices.Concat(arguments, h.databaseFlags, h.webhookFlags)
	d := &hostDaemon{directory: directory, command: exec.Command(binaryPath, arguments...)}
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	defer log.Close()
	d.command.Stderr = log
	output, err := d.command.StdoutPipe()
	requireNoError(t, errors.Join(err, d.command.Start()))
	t.Cleanup(func() {
		h.killDaemon(d)
		h.checkLog(log.Name())
	})
	var result struct{ URL string }
	requireNoError(t, json.NewDecoder(output).Decode(&result))
	token, err := os.ReadFile(filepath.Join(directory, "api.token"))
	requireNoError(t, err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.administratorToken == "" {
		h.administratorToken = strings.TrimSpace(string(token))
	}
	d.url, h.daemons = result.URL, append(h.daemons, d)
	return d
}

func (h *testHost) checkLog(path string) {
	log, err := os.ReadFile(path)
	if err != nil || bytes.Contains(log, []byte(testenv.PostgresPassword)) {
		h.f.t.Errorf("the daemon's log is unreadable (%v) or has the password", err)
	}
	if h.f.t.Failed() {
		lines := slices.DeleteFunc(strings.Split(string(log), "\n"), func(line string) bool {
			return strings.Contains(line, "route") && !strings.Contains(line, "ERROR")
		})
		h.f.t.Logf("log of a daemon:\n%s", strings.Join(lines[max(0, len(lines)-40):], "\n"))
	}
}

// killDaemon also forgets the address of d, which another process may take.
func (h *testHost) killDaemon(d *hostDaemon) {
	h.mutex.Lock()
	h.daemons = slices.DeleteFunc(h.daemons, func(other *hostDaemon) bool { return other == d })
	h.mutex.Unlock()
	_ = d.command.Process.Kill() // Both fail if the daemon was killed before.
	_ = d.command.Wait()
}

// stopDaemon requires that d exits with code 0 after SIGTERM.
func (h *testHost) stopDaemon(d *hostDaemon) {
	h.f.t.Helper()
	requireNoError(h.f.t, errors.Join(d.command.Process.Signal(syscall.SIGTERM), d.command.Wait()))
	h.killDaemon(d)
}

func (h *testHost) listDaemons() []*hostDaemon {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.daemons)
}

func (h *testHost) sendOnce(ctx context.Context, d *hostDaemon, request hostRequest) (result hostResponse, err error) {
	method, path, _ := strings.Cut(request.line, " ")
	message, err := http.NewRequestWithContext(ctx, method, d.url+path, strings.NewReader(request.body))
	if err != nil {
		return result, err
	}
	message.Header.Set("Authorization", "Bearer "+request.token)
	if request.key != "" {
		message.Header.Set("Idempotency-Key", request.key)
	}
	response, err := h.client.Do(message)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	result.status = response.StatusCode
	return result, errors.Join(err, json.Unmarshal(body, &result))
}

// sendRequest repeats request after a lost connection and after the status 503, except for suspended tokens.
func (h *testHost) sendRequest(request hostRequest) (hostResponse, error) {
	for deadline := time.Now().Add(longTimeout); ; time.Sleep(20 * time.Millisecond) {
		daemons, index := h.listDaemons(), h.preferredIndex.Load()
		ctx, cancel := context.WithTimeout(h.f.t.Context(), h.attemptTimeout)
		response, err := h.sendOnce(ctx, daemons[index%int64(len(daemons))], request)
		cancel()
		if err == nil && (response.status != http.StatusServiceUnavailable || response.Code == "tokens_suspended") {
			return response, nil
		}
		if time.Now().After(deadline) || h.f.t.Context().Err() != nil {
			timeoutErr := fmt.Errorf("%s: code %q after %v", request.line, response.Code, longTimeout)
			return response, errors.Join(timeoutErr, err)
		}
		h.retryCount.Add(1)
		h.preferredIndex.CompareAndSwap(index, index+1)
	}
}

// sendForSuccess is sendRequest that also returns an error for any status but 200.
func (h *testHost) sendForSuccess(request hostRequest) (hostResponse, error) {
	response, err := h.sendRequest(request)
	if err == nil && response.status != http.StatusOK {
		err = fmt.Errorf("%s with key %q: status %d, %s", request.line, request.key, response.status, response.Code)
	}
	return response, err
}

// requireCode returns the response to request, whose error code must be expected. That of a success is empty.
func (h *testHost) requireCode(request hostRequest, expected string) hostResponse {
	h.f.t.Helper()
	response, err := h.sendRequest(request)
	if err != nil || response.Code != expected {
		h.f.t.Fatalf("%s with key %q: code %q, error %v, expected code %q",
			request.line, request.key, response.Code, err, expected)
	}
	return response
}

func (h *testHost) administer(line, body string) hostResponse {
	h.f.t.Helper()
	return h.requireCode(hostRequest{line: line, token: h.administratorToken, body: body}, "")
}

func (h *testHost) isReady(d *hostDaemon) bool {
	response, err := h.sendOnce(h.f.newContext(h.attemptTimeout), d, hostRequest{line: "GET /readyz"})
	return err == nil && response.status == http.StatusOK
}

// waitForActiveDaemon returns the one of candidates whose /readyz answers 200.
func (h *testHost) waitForActiveDaemon(candidates ...*hostDaemon) (active *hostDaemon) {
	h.f.t.Helper()
	waitUntil(h.f.t, func() error {
		for _, active = range candidates {
			if h.isReady(active) {
				return nil
			}
		}
		return errors.New("no daemon is ready")
	})
	return active
}

// hostedAccount is a wallet of a testHost, and its current token.
type hostedAccount struct{ id, token string }

// createAccount gives the account a new token if the response to its creation was lost.
func (h *testHost) createAccount(id string) (hostedAccount, error) {
	response, err := h.sendRequest(hostRequest{"POST /v1/wallets", h.administratorToken, "", `{"id":"` + id + `"}`})
	if err != nil || response.status == http.StatusOK {
		return hostedAccount{id, response.Token}, err
	}
	return h.replaceToken(id)
}

func (h *testHost) replaceToken(id string) (hostedAccount, error) {
	response, err := h.sendForSuccess(hostRequest{"POST /v1/wallets/" + id + "/token", h.administratorToken, "", ""})
	return hostedAccount{id, response.Token}, err
}

// createFundedAccount returns an account that has received coinCount coins from payer, under the key "funds".
func (h *testHost) createFundedAccount(id string, payer *testWallet, coinCount int) hostedAccount {
	h.f.t.Helper()
	account, err := h.createAccount(id)
	requireNoError(h.f.t, err)
	h.requireCode(account.buildReceive("funds", string(payer.sendCoins(coinCount).Encode())), "")
	return account
}

func (a hostedAccount) buildRead(path string) hostRequest {
	return hostRequest{line: "GET /wallets/" + a.id + "/v1/" + path, token: a.token}
}

func (a hostedAccount) buildSend(key string, coinCount int) hostRequest {
	return hostRequest{"POST /wallets/" + a.id + "/v1/send", a.token, key, fmt.Sprintf(`{"count":%d}`, coinCount)}
}

func (a hostedAccount) buildReceive(key, payment string) hostRequest {
	body := `{"payment":"` + strings.TrimSpace(payment) + `"}`
	return hostRequest{"POST /wallets/" + a.id + "/v1/receive", a.token, key, body}
}
