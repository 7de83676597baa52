package walletmodel_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"example.com/lodestone/wallet"
)

const kindResume wallet.OperationKind = "resume"

// call is one attempt of a retry scenario. A cancel or rotate selects all coins.
type call struct {
	kind wallet.OperationKind
	// key is nil without a key. Only a command can have an empty one.
	key         *string
	payment     []byte
	mintKeyPath string
	timeout     time.Duration
	// hasClosedOutput kills a command at its first output.
	hasClosedOutput bool
}

func (c call) String() string {
	text := string(c.kind)
	if c.key != nil {
		text += fmt.Sprintf(" with key %q", *c.key)
	}
	return fmt.Sprintf("%s (timeout %v, closed output %t)", text, c.timeout, c.hasClosedOutput)
}

// answer is the result of a transfer or of a send.
type answer struct {
	wallet.TransferResult
	Payment string
}

// errRefused means that a command refused its command line.
var errRefused = errors.New("refused")

// retryDriver makes calls on one wallet directory. makeCall returns errNoAnswer for an interrupted one.
type retryDriver interface {
	makeCall(c call) (answer, error)
	releaseDirectory()
}

// concurrentDriver is a libraryDriver whose calls may overlap.
type concurrentDriver struct {
	libraryDriver
	mutex sync.Mutex
}

func (d *concurrentDriver) openWallet() *wallet.Wallet {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.wallet == nil {
		d.wallet = must(wallet.Open(context.Background(), d.directory, wallet.Options{}))
	}
	return d.wallet
}

func (d *concurrentDriver) makeCall(c call) (result answer, err error) {
	w, key := d.openWallet(), ""
	if c.key != nil {
		key = *c.key
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	switch c.kind {
	case wallet.KindReceive:
		result.TransferResult, err = w.Receive(ctx, wallet.ReceiveRequest{Payment: must(wallet.ParsePayment(c.payment)), IdempotencyKey: key})
	case wallet.KindCancel:
		result.TransferResult, err = w.Cancel(ctx, wallet.CancelRequest{All: true, IdempotencyKey: key})
	case wallet.KindRotate:
		result.TransferResult, err = w.Rotate(ctx, wallet.RotateRequest{IdempotencyKey: key})
	default:
		result.TransferResult, err = w.Resume(ctx)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errNoAnswer
	}
	return result, err
}

func (d commandDriver) makeCall(c call) (result answer, err error) {
	arguments := map[wallet.OperationKind][]string{
		wallet.KindReceive: {"wallet", "receive", "-"}, wallet.KindCancel: {"wallet", "cancel", "--all", "--yes"}, wallet.KindRotate: {"wallet", "rotate"},
		wallet.KindMint: {"mint", fmt.Sprint(retryCoinCount), "--yes", "--key", c.mintKeyPath},
		wallet.KindSend: {"wallet", "send", fmt.Sprint(retryCoinCount), "--yes"}, kindResume: {"wallet", "resume"},
	}[c.kind]
	if c.key != nil {
		arguments = append(arguments, "--idempotency-key", *c.key)
	}
	if c.kind != wallet.KindSend {
		arguments = append(arguments, "--timeout", c.timeout.String())
	}
	var stdout, stderr bytes.Buffer
	command := exec.Command(os.Args[0], append(arguments, "--json", "--dir", d.directory)...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(c.payment), &stdout, &stderr
	if c.hasClosedOutput {
		reader, writer, err := os.Pipe()
		must(0, errors.Join(err, reader.Close()))
		defer writer.Close()
		command.Stdout = writer
	}
	_ = command.Run() // The exit code is read below.
	switch exitCode := command.ProcessState.ExitCode(); {
	case json.Unmarshal(stdout.Bytes(), &result) == nil:
		return result, nil
	case exitCode == 2:
		return result, errRefused
	case c.hasClosedOutput && exitCode != 0, c.timeout == outageTimeout && exitCode == 3:
		return result, errNoAnswer
	default:
		return result, fmt.Errorf("exit code %d with output %q and error %q", exitCode, &stdout, &stderr)
	}
}
