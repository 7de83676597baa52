# A lost ballot with exactly 14 servers

With 14 servers, the p99 of `settle-partition` had gone from about 250 ms to 480 ms when locks came. The workload has a
round trip of 40 ms with jitter, and loses 0.5% of requests and replies. `verify/settle` reproduced it in virtual time,
with 500 payments a second among 1,500 wallets, and a log of each slow payment's requests and replies.

| Variant | p50, ms | p95 | p99 |
|---|---|---|---|
| No loss | 169 | 177 | 239 |
| Loss | 169 | 383 | 507 |
| **The reply says that votes are lacking** | 169 | 327 | 336 |
| And no second query after an ineffective first one | 169 | 276 | 288 |

**What is inherent.** A payment takes the wallet's round trip and two between the servers. It needs all 14 ballots, so 7% of
payments lose one, and take a second pass. With a quorum of 13, a payment needed two losses for that, and those were under 1%.

**What was not.** After 13 replies with votes, the wallet waited another 35 to 170 ms for the 14th. It cannot tell a lost
ballot from a distant server, and an idle wallet has a coarse estimate of the round trip. The servers can: their queries
have just reached that server, and found no vote. A reply now says so, and the wallet starts its second pass once a third of the
servers have answered. A lying server can cause two early passes. The last stalled payment of a partition is such a payment too.

| Rejected | Why |
|---|---|
| No second query | It gains 48 ms here. With many servers up, it would also make a ballot that waits for a record fail its pass. |
| Send each ballot twice while few servers run | An idle wallet learns of an outage only from its next poll. |
| The 14th server completes 13 votes without a ballot in round 0 | It would save the second pass, but changes a voting rule, and fractures the coin. Not built. |

**Test.** `TestLostBallotCostsAPaymentOnFourteenServersOneMorePass` has a p98 of 409 ms without the change, and fails.

## At a high rate of payments

The workload's p99 later rose to 2.3 s, and the test above did not notice: it pays 125 times a second, and reads the p98.
From 300 ballots a second, a server first awaits the certificates, so its reply that votes are lacking came after 490 ms. The wallet took that delay for a queue.
It waited for its timeouts and asked for an admission before its second pass. Such a reply now counts as prompt, unless the fleet needs admissions.

| Measure | Before | After |
|---|---|---|
| Payments over 1 s in virtual time, of about 1,470 | 16 | 2 |
| p99 of `settle-partition` on real processes, on 14 to 16 cores, ms | 2,323 at 242af0de; 2,279 | 768, in one run |

That is still above the 480 ms of the first locks, by the wait for the certificates. `TestLostBallotOnFourteenBusyServersCostsNoTimeout` fails without the change.
`TestPaymentsAwaitNoSlowDiskThatAQuorumCanSpare` had proved its fault by one slow payment, which the change removed. It now requires the locks that the slow disks cause.

Another model checked both. Thirty new virtual workloads passed before and after; four settled sooner and two later, by up to 0.7 s.
On 14 servers with 2% loss and a light overload, the queues dropped up to 2.7 times as many packets, and the fleet settled sooner. The new assertion notices the same weak faults as the old one, and now also a run without votes.
