# A slow server that the quorum needed left payments pending

**Found** as a lead from the code, and then on real processes by a tester, a model.

**How it showed.** 12 servers were down, and a 13th answered each request after 11 to 22 s. A payment of 40 coins, or of 1, was still pending after 100 s.
On a scripted fleet whose slow servers also queued each copy, a large payment saved nothing in half an hour.

**Cause.** A pass without a quorum ended after 4 transmissions, and its calls were closed one pass later, after about 8 s. Every later reply was ignored.
[The wait for slow servers](large-payment-on-slow-servers.md) covered only TCP, and only 13 or more of them, so that one hung server would not delay the end of an outage.

**Fix.**

- By TCP, a pass also waits for fewer slow servers if they complete a quorum with those that have answered. It keeps retransmitting to the others at the usual interval, so a hung server delays nothing.
- A stalled transfer that 3 servers have answered transmits 64 times instead of 4 in each pass after the third, so replies count for one to two minutes. This also covers datagrams.

The payment of 40 coins then took 60 s, and that of 1 coin 26 s.

**What failed.** Longer passes for every stalled transfer moved a retransmission past the deadline in `TestTimeoutOutlastsAStallOfASlowLink`. By reading, they would also let one admission pay for 64 transmissions in an overload.
Long passes from the second on failed the trace `wallet_keeps_rolled_back_round`: the wallet sent no ballots for the new round to the few servers that it reached.

**Cost.** Without a quorum, such a transfer keeps its slot of the payment window for a minute instead of 4 s, [unless it goes by TCP](stalled-large-payments-block-small-ones.md), and repeats its ballots to the servers that answer only that often. A request that a needed live server drops is repeated later, after up to a minute.

**Limits.** A payment by datagrams [still ignores very late replies](../open-bugs.md#delays-and-misleading-results) if only one or two servers are faster. By reading, it does not retransmit less often to a slow server. While a server that could replace a slow one answers that it recovers, a pass does not wait.

**Tests.** `TestLargePaymentEndsOnSlowServersThatTheQuorumNeeds` fails without the first change, and `TestPaymentAcceptsLateRepliesThatTheQuorumNeeds` for 1 coin without the second.
