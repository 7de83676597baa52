package walletmodel_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

type faultKind int

const (
	faultNone faultKind = iota
	faultTimeout
	// faultCancel cancels the context, sends SIGINT or closes the connection.
	faultCancel
	// faultKill sends SIGKILL, or closes the wallet of the library.
	faultKill
	faultKindCount
)

// fault interrupts one attempt after delay.
type fault struct {
	kind  faultKind
	delay time.Duration
}

// schedule calls inject after the delay if f has kind. The result waits for that.
func (f fault) schedule(kind faultKind, inject func()) (wait func()) {
	if f.kind != kind {
		return func() {}
	}
	injected := make(chan struct{})
	time.AfterFunc(f.delay, func() { inject(); close(injected) })
	return func() { <-injected }
}

func (f fault) getTimeout() time.Duration {
	if f.kind == faultTimeout {
		return f.delay
	}
	return time.Minute
}

// errNoAnswer means that an attempt was interrupted, or refused because another payment of a coin is pending.
var errNoAnswer = errors.New("no answer")

// driver is one interface to one wallet directory.
type driver interface {
	attemptRequest(r *request, f fault) (wallet.TransferResult, error)
	// releaseDirectory closes the wallet until the next attempt.
	releaseDirectory()
}

type libraryDriver struct {
	directory string
	wallet    *wallet.Wallet
}

func (d *libraryDriver) attemptRequest(r *request, f fault) (result wallet.TransferResult, err error) {
	if d.wallet == nil {
		d.wallet = must(wallet.Open(context.Background(), d.directory, wallet.Options{}))
	}
	w := d.wallet
	ctx, cancel := context.WithTimeout(context.Background(), f.getTimeout())
	defer cancel()
	defer f.schedule(faultCancel, cancel)()
	defer f.schedule(faultKill, d.releaseDirectory)()
	if r.isCancel() {
		result, err = w.Cancel(ctx, wallet.CancelRequest{PaymentID: r.paymentID, IdempotencyKey: r.key})
	} else {
		result, err = w.Receive(ctx, wallet.ReceiveRequest{
			Payment: must(wallet.ParsePayment(r.text)), IdempotencyKey: r.key, Amount: r.price,
		})
	}
	if err != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, wallet.ErrClosed) || errors.Is(err, wallet.ErrPending)) {
		err = errNoAnswer
	}
	return result, err
}

func (d *libraryDriver) releaseDirectory() {
	if d.wallet != nil {
		must(0, d.wallet.Close())
		d.wallet = nil
	}
}

type commandDriver struct{ directory string }

func (commandDriver) releaseDirectory() {}

func (d commandDriver) attemptRequest(r *request, f fault) (result wallet.TransferResult, err error) {
	arguments := []string{"wallet", "receive", "-"}
	if r.isCancel() {
		arguments = []string{"wallet", "cancel", "--yes", "--payment", fmt.Sprint(r.paymentID)}
	}
	if r.key != "" {
		arguments = append(arguments, "--idempotency-key", r.key)
	}
	if r.price != 0 {
		arguments = append(arguments, "--amount", fmt.Sprintf("%d.%02d", r.price/100, r.price%100))
	}
	var stdout, stderr bytes.Buffer
	command := exec.Command(os.Args[0], append(arguments, "--json", "--dir", d.directory, "--timeout", (f.getTimeout()/4).String())...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(r.text), &stdout, &stderr
	must(0, command.Start())
	defer f.schedule(faultCancel, func() { _ = command.Process.Signal(os.Interrupt) })()
	defer f.schedule(faultKill, func() { _ = command.Process.Kill() })()
	_ = command.Wait() // The exit code is read below.
	exitCode := cli.ExitCode(command.ProcessState.ExitCode())
	isInterrupted := !command.ProcessState.Exited() || exitCode == cli.ExitInterrupted
	switch hasResult := json.Unmarshal(stdout.Bytes(), &result) == nil; {
	case hasResult && (isInterrupted || (exitCode == 0) == r.isSaved(result)):
		return result, nil
	case !hasResult && (isInterrupted || exitCode == cli.ExitPending || f.kind == faultTimeout && exitCode == cli.ExitNoQuorum):
		return result, errNoAnswer
	default:
		return result, fmt.Errorf("exit code %d with output %q and error %q", exitCode, &stdout, &stderr)
	}
}

type httpDriver struct {
	directory, url, token string
	daemon                *exec.Cmd
}

func (d *httpDriver) startDaemon() {
	d.daemon = exec.Command(os.Args[0], "wallet", "serve", "--json", "--dir", d.directory, "--listen", "127.0.0.1:0")
	output := must(d.daemon.StdoutPipe())
	must(0, d.daemon.Start())
	var announcement struct{ URL string }
	must(0, json.NewDecoder(output).Decode(&announcement))
	d.url, d.token = announcement.URL, strings.TrimSpace(string(must(os.ReadFile(filepath.Join(d.directory, "api.token")))))
}

func (d *httpDriver) releaseDirectory() {
	if d.daemon != nil {
		must(0, d.daemon.Process.Kill())
		_ = d.daemon.Wait() // It reports the kill.
		d.daemon = nil
	}
}

func (d *httpDriver) attemptRequest(r *request, f fault) (wallet.TransferResult, error) {
	if d.daemon == nil {
		d.startDaemon()
	}
	route, body := "receive", map[string]any{"payment": string(r.text)}
	if r.isCancel() {
		route, body = "cancel", map[string]any{"payment_id": r.paymentID}
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	url := fmt.Sprintf("%s/v1/%s?timeout_ms=%d", d.url, route, max(f.getTimeout().Milliseconds(), 1))
	if r.price != 0 {
		url += fmt.Sprint("&amount=", r.price)
	}
	call := must(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(must(json.Marshal(body)))))
	call.Header = http.Header{"Authorization": {"Bearer " + d.token}, "Idempotency-Key": {r.key}}
	defer f.schedule(faultCancel, cancel)()
	defer f.schedule(faultKill, d.releaseDirectory)()
	var answer struct {
		wallet.TransferResult
		Code   string
		Result *wallet.TransferResult
	}
	response, err := http.DefaultClient.Do(call)
	if err == nil {
		err = errors.Join(json.NewDecoder(response.Body).Decode(&answer), response.Body.Close())
	}
	switch {
	case err != nil && f.kind >= faultCancel, answer.Code == "timeout", answer.Code == "transfer_pending":
		return answer.TransferResult, errNoAnswer
	case err != nil, response.StatusCode == http.StatusOK && r.isSaved(answer.TransferResult):
		return answer.TransferResult, err
	case answer.Result != nil && !r.isSaved(*answer.Result) &&
		(response.StatusCode >= 500) == (answer.Result.Pending > 0):
		return *answer.Result, nil
	default:
		return answer.TransferResult, fmt.Errorf("status %d with the body %+v", response.StatusCode, answer)
	}
}
