package wallet

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestone/internal/client/operation"
)

// Resume finishes every pending transfer, as [Wallet.Run] does in the background. It reports all coins of each
// operation that it finishes, that a call with a [Deferral] last returned as pending, and of each unreported mint,
// and the pending coins of the others. An operation without an idempotency key is reported once: Resume omits
// it if a concurrent call reports it, and otherwise the same request is new afterwards.
// It stores the change or refund of an all-or-nothing receive, but leaves the report of that to its repeat;
// see [TransferResult.SettledReceives].
func (w *Wallet) Resume(ctx context.Context) (TransferResult, error) { return w.resume(ctx, false) }

// ResumeDeferred is [Wallet.Resume] under the rules of a [Deferral].
// It also reports the finished, unreported operations of calls that had none.
func (w *Wallet) ResumeDeferred(ctx context.Context) (TransferResult, error) {
	return w.resume(ctx, true)
}

func (w *Wallet) resume(ctx context.Context, isDeferred bool) (TransferResult, error) {
	if err := w.Err(); err != nil {
		return TransferResult{}, fmt.Errorf("resume: %w", err)
	}
	c := call{wallet: w, coinCount: len(w.client.ListIntentVersions()), asksServers: true}
	result, err := c.run(ctx, func(wake func()) *operation.Call {
		return w.operations.StartResume(isDeferred, time.Now(), wake)
	})
	if err != nil {
		return TransferResult{}, fmt.Errorf("resume: %w", err)
	}
	return c.buildTransferResult(result), nil
}
