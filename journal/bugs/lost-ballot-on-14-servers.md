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
