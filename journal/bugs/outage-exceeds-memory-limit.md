# outage-exceeds-memory-limit

An independent tester, a model, offered a daemon with a limit of 128 MiB 180 payments of 260 coins while 13 servers were stopped. It peaked at 657 MiB.

**Cause.** A started transfer keeps about 14 KB for each coin until its outcome, and outlasts its request. Each payment above 256 coins started one, outside every window.

**Fix.** The wallets of a host share a window of 4,096 coins. A transfer above 32 coins takes its part before it builds its state, and waits in order without it.
It returns that part with its last outcome, or [when a quorum leaves it undecided](undecided-payment-exceeds-memory-limit.md). The script's peak is now 135 MiB.

**Rejected.** Passing these transfers through the existing windows. Those count transfers, 512 or more for a host, and a stalled transfer leaves them between passes and keeps its state.
A transfer that waits for coins must leave the wallet's window, which the stalled holders of those coins need.

**Cost.** A host moves at most 4,096 coins of large payments in each round trip. One payment used at most 2,048 before.

**Tests.** `TestOutageStartsBoundedCoinsOfLargePayments` and `TestFullCoinWindowDelaysNoSmallPaymentAndOutlivesNoWallet`.
