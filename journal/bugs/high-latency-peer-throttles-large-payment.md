# high-latency-peer-throttles-large-payment

An independent tester, a model, ran 13 servers, one of them with a round trip of 1.1 s on idle links. A payment of 10,000 coins advanced by 58 coins a second, instead of finishing in 27 s.

**Cause.** A regression of [the suspension of large calls' queries](large-payment-floods-peer-links.md). It began at 1 s, although those queries accept replies for 2 s.

**Fix.** It begins at 2 s. The flood's script then passed 5 of 5 runs.

**Cost.** Congestion is noticed a second later. With a needed server beyond 2 s, only the background queries confirm votes, as before either change.

**Test.** `TestOnlyADelayThatEndsACallsQuerySuspendsLargeCalls`, and the case.

## The second regression

With locks, 14 servers need two round trips. About 4,500 of the 10,000 coins were then saved in 60 s, for two reasons.

- The wallet took any reply after its timeout of 1.3 s for a queue, and ran one transfer at a time. Its window now grows while transfers take at most 1.5 times the shortest one's time.
- The servers' timeouts ignored the round trip: no batch of endorsements came within 1 s, and the window of background queries fell to its minimum.

With both changes the payment took 24 s on two cores. They were not measured apart. `TestLargePaymentOpensItsWindowForDistantServers` covers the first.
