# The memory pool stopped other requests

An independent tester, a model, found these bugs in [the fix that added the pool](unreserved-request-memory.md). All need a memory limit.

## tenant-fills-memory-pool

**Symptom.** One hosted wallet stalled small uploads on 7 routes, and other wallets' requests and the host's backup got no answer.

**Cause.** Each route took half of what was free, and nothing bounded a wallet's sum, so 1/128 was left.

**Fix.** The routes of a hosted wallet share a third of what all others leave, and each route gets half of the rest of that share.

**Rejected.** The 10 s stall limit for small uploads: the tenant can renew them, and slow clients that worked before would fail.

**Cost.** One route of a hosted wallet runs a third as many pooled requests at once: under 128 MiB, by calculation, 6 checks of 340 coins instead of 16. The others wait.
Many wallets together can still fill the pool.

**Test.** `TestWalletWithRequestsOnEveryRouteDelaysNoOtherTenant`, and the script.

## small-requests-starve-backup

**Symptom.** Beside steady checks of three wallets, `wallet backup` answered `busy` after 2 minutes.

**Cause.** A backup needed up to half of the pool free, and the small requests took each release first. The fix above made the script pass, but only raised the number of wallets that it takes.

**Fix.** The operator's routes together always get a quarter of the pool, which is the most that one backup counts.

**Cost.** Until running requests end, the pool can exceed its capacity by that quarter, a sixteenth of the memory limit. On a busy host, a second backup may wait for the first.

**Test.** `TestBackupStartsWhileWalletsFillThePool`, and the script.

## concurrent-exports-deadlock, busy-export-closes-account

**Symptom.** 8 exports at once took 2 minutes, and most answered `busy`. On a busy host, an export answered "nothing was changed" after it had closed the account.

**Cause.** An export reserved again after it had closed the account, whose size was then unknown. It waited for the pool while it held
the queue of the large requests, for which the holders of the pool waited.

**Fix.** An export reserves once, before the closure. A request releases its large reservation before it waits for the pool,
because a backup with a body above 64 KiB had the same order.

**Tests.** `TestRequestWaitsForThePoolWithoutALargeReservation` for the order, and both scripts.
