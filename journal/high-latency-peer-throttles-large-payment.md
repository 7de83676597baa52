# high-latency-peer-throttles-large-payment

An independent tester, a model, ran 13 servers, one of them with a round trip of 1.1 s on idle links. A payment of 10,000 coins advanced by 58 coins a second, instead of finishing in 27 s.

**Cause.** A regression of [the suspension of large calls' queries](large-payment-floods-peer-links.md). It began at 1 s, although those queries accept replies for 2 s.

**Fix.** It begins at 2 s. The flood's script then passed 5 of 5 runs.

**Cost.** Congestion is noticed a second later. With a needed server beyond 2 s, only the background queries confirm votes, as before either change.

**Test.** `TestOnlyADelayThatEndsACallsQuerySuspendsLargeCalls`, and the case.
