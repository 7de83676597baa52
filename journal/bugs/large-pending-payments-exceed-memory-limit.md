# large-pending-payments-exceed-memory-limit

An independent tester, a model, posted 100 payments of 4,000 coins to a daemon with a limit of 128 MiB in an outage. It stored all, and reached 469 MiB.

**Cause.** A pending coin takes about 1 KB, and a payment's cost in the backlog stops growing at 248 coins.

**Fix.** A host counts its pending coins, also those of an earlier run. It refuses a transfer of 248 coins or more with `busy` if they would take over a third of the Go memory limit.
While they take at most an eighth of that it refuses none, so that a few undecidable coins stop no large `rotate`.

**Failed.** With half of the limit, the peak was 196 MiB on a loaded machine.

**Cost.** Under a memory limit, one wallet's large payments can make another's `busy`, also without an outage: from 43,690 coins at once with 128 MiB. Without a limit nothing changes.

**Test.** `TestPendingCoinsOfLargePaymentsFitTheMemoryLimit`.
