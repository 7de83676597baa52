# The memory pool stopped other requests

An independent tester, a model, found both bugs in [the fix that added the pool](unreserved-request-memory.md). Both need a memory limit.

## tenant-fills-memory-pool

**Symptom.** One hosted wallet stalled small uploads on 7 routes, and other wallets' requests and the host's backup got no answer.

**Cause.** Each route took half of what was free, and nothing bounded a wallet's sum, so 1/128 was left.

**Fix.** The routes of a hosted wallet share a third of what all others leave, and each route gets half of the rest of that share.
With a half instead of a third, the largest backup would fit only while no other wallet holds anything.

**Rejected.** The 10 s stall limit for small uploads: the tenant can renew them, and slow clients that worked before would fail.

**Cost.** One route of a hosted wallet runs a third as many pooled requests at once: under 128 MiB, 4 checks of 340 coins. The others wait.
Many wallets together can still fill the pool.

**Test.** `TestWalletWithRequestsOnEveryRouteDelaysNoOtherTenant`, and the script.

## concurrent-exports-deadlock

**Symptom.** 8 exports at once took 2 minutes, and most answered `busy`.

**Cause.** An export reserved again after it had closed the account, whose size was then unknown. It waited for the pool while it held
the queue of the large requests, for which the holders of the pool waited.

**Fix.** An export reserves once, before the closure. A request releases its large reservation before it waits for the pool,
because a backup with a body above 64 KiB had the same order.

**Tests.** `TestRequestWaitsForThePoolWithoutALargeReservation` for the order, and the script.
