# A large payment flooded the peer links

Case: `large-payment-floods-peer-links`. An independent tester, a model, found it.

**How it showed.** With 7 servers down and 100 Mbit/s for all peer links, a payment of 20,000 coins stopped at 2,560. The queues grew to their limit, and other wallets' payments failed after it had exited.

**Cause.** Two loops sent more when replies were late. Each ballot caused a query whose replies were discarded after 2 s. Three coordinators proposed each vote five times, and discarded endorsements after 1 s.

**Fix.** For 10 s after a background query has taken [2 s](high-latency-peer-throttles-large-payment.md) to reach a quorum, a call with over 16 undecided coins is answered from local state, as when the query budget is empty.
The background queries, whose window follows the links, decide those coins. A coordinator repeats a batch only if a quorum has answered it. No rule about a coin and no message changed.

**What failed.** With the first change alone, one of two runs still failed: the first two coordinators had queued 184 and 147 MB. With both, two of two saved every coin within 35 s, and server 0 queued at most 9 MB. The second was not tried alone.

**Cost.** On congested links a large payment or check waits for the background queries and the wallet's next attempt. So do the votes of a batch that timed out, unless a backup coordinator confirms them.
Throughput in an overload was not measured again. Neither was the tester's second trigger run: two rival payees on links with 5% loss.

**At 30 Mbit/s** (`large-payment-floods-30-mbit-peer-links`). For a second tester, the other wallet's payment timed out in 2 of 4 runs on shared cores, and the large one saved under 1,900 coins in 60 s. Three later runs on idle cores all failed.
With the threshold of 1 s, 2 of 2 runs passed, with queues as long. By reading, large calls query until a background query has timed out, and nothing withdraws the replies that are queued by then.
One attempt failed: each reply to a background query that was overdue and lacked a quorum renewed the suspension, which otherwise ends while no such query starts.
It failed 2 of 6 runs, against 2 of 4 without it, on shared cores. Server 0 still queued about 15 MB, and the large payment saved under 1,600 coins, so it was not kept.

[Link classes](../link-classes.md) then let small payments overtake those replies.

**Tests.** `TestLargeCallsCauseNoQueryWhilePeerLinksAreCongested` and `TestCoordinatorRepeatsOnlyBatchesThatAQuorumAnswered` fail without the fix.
