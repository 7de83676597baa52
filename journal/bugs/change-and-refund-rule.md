# Change and refunds were decided by inference

Cases: `concurrent-rotate-withholds-change`, `rotate-takes-reserved-change`, `plain-receive-drops-pending-change`, `restart-withholds-refund`,
`restored-wallet-refunds-kept-payment` and `restored-receive-refunds-part-of-good-payment`. Testers, which are models, found them in v0.5.0.

| Symptom | Cause |
|---|---|
| A shop without a copy kept the change while it rotated. | The rotate selected its coins before a receive reserved one, and then checked only that it was held. |
| A plain `receive` got the coins of a pending one with a price, and nobody paid change. | An operation without a key yielded to any later one. |
| A restart, or 10 s of outage, withheld a refund. | Elapsed time made a coin `uncertain`, which counted as a copy's work. |
| A restored shop refunded a price that it had kept. | Holding a later generation counted as proof of a rival, but the shop had received its own change. |
| A restored `receive` refunded a part of a good payment. | Coins that the original had saved counted as lost. |

## The rule

`decideRepayment` now has all of it. A receive pays back only if its own memo, which is [salted](../salted-memos.md) or random, has won every coin that the seed has got.
If a coin has moved on and its winner is unknown, a refund also needs that no gap has begun since the receive did. The marks of its reserved coins show that, so no format changed, and a confirmed move is no gap.
Time, restarts and the wallet's other holdings no longer affect what is paid.

A rotate repeats its selection under the lock that stores it. A receive that owes a repayment does not yield.

## What it cost

No message and no write. In three alternating runs of `BenchmarkKeyedPayment` on an overloaded machine, a payment took 9 to 21 ms before and 11 to 18 ms after, with about 1,230 allocations in both.

But two histories leave the same bytes in the wallet and on the servers:

1. The wallet restarts with a pending receive. Meanwhile a rival has won one coin, and moved it on.
2. A snapshot holds that pending receive. The original has kept the payment, and has spent one coin, perhaps as change.

A refund is due in the first, and is a loss in the second. v0.5.0 withheld in both, so an ordinary restart could cost a payer its refund. Now both refund.
The second needs a snapshot or second copy that the wallet has not noticed, which also pays every forgotten key again. `TestSnapshotOfAPendingReceiveRefundsAKeptPayment` is the expected failure.

These options were rejected by reasoning, and not built:

| Option | Result |
|---|---|
| Refund whenever the coins are still reserved | A restored backup refunds a kept payment. |
| A check before the first ballot | A snapshot from after the check still has both histories. It adds a round trip and a sync to each such receive. |
| A second vote on one coin, as a lock | The keeper can spend that coin. |
| Rotate every coin before keeping the payment | Exact, but every such receive takes twice the votes. |

## Tests

Each failed before the change: `TestRotateTakesNoCoinThatHasChangedSinceItsPlan`, `TestOneOfTwoRequestsGetsTheCoinOfASharedTransfer`, `TestRestartedWalletRefundsAfterACoinHasMovedOn`,
`TestMovedWalletRefundsAfterACoinHasMovedOn` and `TestRestoredReceiveRefundsNoPaymentThatItsOriginalHasKept`. `TestRepaymentNeedsTheOwnMemoOnEveryCoinOfTheSeed` has the rule's table.
The simulator's checker no longer accepts a withheld repayment in a wallet that has forgotten nothing, and 8,000 of its seeds passed.
The case `upgrade-keeps-pending-change` finishes the unsalted receives of v0.5.0.
