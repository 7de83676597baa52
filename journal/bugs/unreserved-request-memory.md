# Requests without a reservation took the daemon past its limits

Found by an independent tester, a model. Only large requests reserved memory, and only a host counted open requests, by descriptors alone.

| Case | Symptom | Fix | Test |
|---|---|---|---|
| `event-streams-exceed-memory-limit` | 6,000 streams took 246 MiB under a limit of 128. | Open requests count 56 KiB each, and share half of the memory limit. The peak is 74 MiB. | `TestEventStreamsLeaveMemoryForOtherRequests` |
| `single-wallet-event-streams` | 300 streams took all 256 descriptors, and `/healthz` hung. | Every daemon counts its requests. Streams leave a quarter of the count to the others. | The same |
| `small-checks-exceed-memory-limit` | 1,000 checks of 340 coins took about 500 MiB under a limit of 256. | Small requests wait for a pool of a quarter of the limit. A coin in flight counts 2.5 KiB instead of 768 bytes. The peak is 134 MiB. | `TestSmallRequestsAreBoundedAndDelayNoOtherTenant` |
| `slow-backups-exceed-memory-limit` | 60 stalled downloads took over 900 MiB under a limit of 128. The fix of `slow-backup-blocks-payments` caused it. | A download holds part of that pool until its end. | The same |

**Elsewhere.** Bodies and payments of 4 to 64 KiB, previews, and pages of history, coins and wallets use the pool too. The 8 requests that the
operator always gets were counted for each wallet ID, and so had no bound; they now count for each route (`TestOperatorRequestsForManyWalletsAreBounded`).
Fewer large requests run at once while open and small ones hold memory.

**A failed first version.** Of 2,000 previews during an outage, 1,884 ended with a connection reset instead of `busy`, because their bodies were
unread. The daemon now discards the body first (`TestBusyResponseFollowsTheWholeBody`).

The pool itself had [four bugs](memory-pool-stops-other-requests.md).

**Rejected, by reasoning.** In the queue of the large requests, the checks of two tenants during an outage would delay every small payment.
In the pool, each route of each tenant gets no more than it leaves free. Refusing at once would fail bursts that succeeded before.
A limit of 256 requests for the daemon of one wallet would do so too.

**Cost.** A limit of 128 MiB admits 1,170 open requests, of which 878 may be streams, and two downloads at once for each backup route and token.
The others wait for up to 2 minutes, or for their `timeout_ms`. Without a memory limit, no small request waits.

**Not bounded.** One payment of the largest admitted size still runs beside full pools, and the sum can then exceed the limit. A backup counts
as at most a quarter of the pool, whatever it takes. Many tenants together can take all open requests, or all streams.

**Changed test.** `test_large_requests_of_one_tenant_wait_only_for_each_other` expected 3 of 8 rotations of 450 coins to run, which followed from
the wrong size for a coin. It now expects 1.
