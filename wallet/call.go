package wallet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/lodestone/internal/client/operation"
)

// ballotRepeatTimeout bounds the wait for the servers in a receive whose result is already stored.
const ballotRepeatTimeout = 2 * time.Second

// call runs one operation.Call on the goroutine of its caller.
type call struct {
	wallet *Wallet
	// coinCount sets the default timeout.
	coinCount int
	// approve, unless it is nil, runs before a new request is stored. Its error ends the call.
	approve func(context.Context, *operation.Call) error
	// replaceIDs supplies the coins that a mint needs again.
	// Its error, which replacementErr keeps, leaves them pending.
	replaceIDs     func(context.Context, *operation.Call) error
	replacementErr error
	// asksServers means that the call may leave coins pending. cause then says why.
	asksServers bool
	cause       string

	hasAutomaticKey bool
	woken           chan struct{}
	// keyWait is how long the call has waited for others with its key.
	keyWait   time.Duration
	diagnosis *diagnosis
}

// runRequest runs request under the rules of [MaxIdempotencyKeySize]. deferral may be nil.
func (c *call) runRequest(ctx context.Context, request operation.Request, deferral *Deferral,
) (operation.Result, error) {
	if len(request.Key) > MaxIdempotencyKeySize {
		return operation.Result{}, fmt.Errorf("%w: the idempotency key has %d bytes, expected at most %d",
			ErrInvalidRequest, len(request.Key), MaxIdempotencyKeySize)
	}
	isCallersKey := request.Peer == nil || request.Kind == operation.KindSend
	if isCallersKey && strings.HasPrefix(request.Key, operation.PeerKeyPrefix) {
		return operation.Result{}, fmt.Errorf("%w: the idempotency key starts with %q, which is reserved",
			ErrInvalidRequest, operation.PeerKeyPrefix)
	}
	request.Time, c.asksServers = time.Now(), request.Kind != operation.KindSend
	c.hasAutomaticKey = request.Key == ""
	if deferral != nil {
		request.IsDeferred, request.Destination = true, deferral.Destination
	}
	prepare := c.approve
	c.approve = func(ctx context.Context, started *operation.Call) error {
		if err := c.wallet.checkAccount(&request); err != nil {
			return err
		}
		if deferral != nil && deferral.RepeatsOnly {
			return ErrNoRepeat
		}
		if prepare == nil {
			return nil
		}
		return prepare(ctx, started)
	}
	start := func(wake func()) *operation.Call { return c.wallet.operations.Start(request, wake) }
	result, err := c.run(ctx, start)
	if request.IsAllOrNothing && errors.Is(err, ErrAccountClosed) && c.wallet.isClosedAccount() {
		// The request may repeat a receive that has saved its coins, and that the ended client cannot settle.
		if err := c.wallet.settleClosedReceive(ctx, request.Key); err != nil {
			return operation.Result{}, err
		}
		return c.run(ctx, start)
	}
	return result, err
}

// run steps the result of start to its end, within ctx as the package comment describes.
func (c *call) run(ctx context.Context, start func(wake func()) *operation.Call) (operation.Result, error) {
	if err := ctx.Err(); errors.Is(err, context.Canceled) {
		return operation.Result{}, err
	}
	startTime := time.Now()
	c.woken = make(chan struct{}, 1)
	started := start(func() { c.woken <- struct{}{} })
	for state := c.step(ctx, started); state != operation.StateFinished; state = c.step(ctx, started) {
		switch state {
		case operation.StateAwaitsKey:
			c.awaitKey(ctx, started)
		case operation.StateNeedsApproval:
			c.runApproval(ctx, started)
		case operation.StateNeedsIDs:
			c.keyWait = time.Since(startTime) // All rounds of a mint share one timeout.
			c.runReplacement(ctx, started)
		case operation.StateAwaitsServers:
			c.awaitServers(ctx, started)
		case operation.StateAwaitsRepeat:
			// The result does not depend on these ballots, so an outage must not delay it for long.
			timeout := ballotRepeatTimeout + time.Duration(c.coinCount)*time.Millisecond - c.keyWait
			repeatCtx, cancel := context.WithTimeout(ctx, timeout)
			c.awaitServers(repeatCtx, started)
			cancel()
		default:
			<-c.woken
		}
	}
	result, err := started.GetResult()
	c.endDiagnosis(result.HasPendingCoins())
	if c.asksServers {
		c.wallet.lastTransferSize.Store(int64(started.CountDrivenCoins()))
	}
	if errors.Is(err, ErrInsufficientCoins) || errors.Is(err, operation.ErrNotHeld) {
		err = c.wallet.addRestoreState(err)
	}
	if err != nil {
		err = convertAmountError(err, c.wallet.Fleet().GetUnit())
	}
	return result, delayRefusal(convertError(err))
}

func (c *call) step(ctx context.Context, started *operation.Call) operation.State {
	ctx = withLockWait(ctx, c.keyWait)
	if c.asksServers && c.diagnosis == nil {
		c.diagnosis = c.wallet.startDiagnosis(ctx, c.coinCount)
	}
	return started.Step(computeTimeout(ctx, c.coinCount))
}

func (c *call) endDiagnosis(lacksQuorum bool) {
	if c.diagnosis != nil {
		c.cause, c.diagnosis = c.diagnosis.finish(lacksQuorum), nil
	}
}

// awaitKey waits for the call that holds the key. That time counts against the timeout.
func (c *call) awaitKey(ctx context.Context, started *operation.Call) {
	c.endDiagnosis(false)
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(withLockWait(ctx, c.keyWait), c.coinCount))
	defer cancel()
	select {
	case <-c.woken:
		c.keyWait += time.Since(startTime)
	case <-ctx.Done():
		started.Abort(c.explainKeyWait(ctx.Err()))
	}
}

// explainKeyWait returns err, which ended the wait for a key. [ErrBusy] never fits a timeout, and [ErrNoQuorum]
// does not for a caller's key: they imply that the request has changed nothing, which only the other call knows.
func (c *call) explainKeyWait(err error) error {
	if !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	err = fmt.Errorf("another call with the same key or request was still running (%w), "+
		"and may have stored its change; repeat this call for the result", err)
	if c.hasAutomaticKey {
		return fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	return err
}

func (c *call) runApproval(ctx context.Context, started *operation.Call) {
	c.endDiagnosis(false)
	err := c.approve(withLockWait(ctx, c.keyWait), started)
	if err == nil && errors.Is(ctx.Err(), context.Canceled) {
		err = ctx.Err()
	}
	if err != nil {
		started.Abort(err)
	}
}

func (c *call) runReplacement(ctx context.Context, started *operation.Call) {
	c.endDiagnosis(false)
	c.replacementErr = c.wallet.checkAccount(&operation.Request{Kind: operation.KindMint})
	if c.replacementErr == nil {
		c.replacementErr = c.replaceIDs(withLockWait(ctx, c.keyWait), started)
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		started.Abort(ctx.Err())
	}
}

func (c *call) awaitServers(ctx context.Context, started *operation.Call) {
	select {
	case <-c.woken:
		return
	case <-ctx.Done():
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		started.Interrupt(ctx.Err())
	} else {
		started.Interrupt(nil)
	}
	<-c.woken
}

// runTransfer runs a receive, mint, cancel or rotate.
func (c *call) runTransfer(ctx context.Context, request operation.Request, deferral *Deferral,
) (TransferResult, error) {
	result, err := c.runRequest(ctx, request, deferral)
	if err != nil {
		return TransferResult{}, fmt.Errorf("%s: %w", request.Kind, err)
	}
	return c.buildTransferResult(result), nil
}
