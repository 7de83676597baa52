# A large payment never ended on slow servers

**Found** by a model, while it traced why `TestRunRepairsALargeWalletAfterAWipe` failed on two cores with race-built servers (3 of 4 runs).

**How it showed.** On that fleet, `mint 700 --timeout 100s` left 444 coins pending, although every server had certified all 700. A server had served 34 requests with ballots, where 3 suffice.
Without the race detector, on one busy core, a mint saved 2,816 of 10,000 coins in 54 s.

**Cause.** A transfer retransmitted at least every 0.8 s plus jitter, so that it resumes soon after an outage, and a reply counted only until the end of the next pass, about 8 s.
A server that needed longer for a request than that interval fell further behind with each copy. Once its queue exceeded 8 s, the wallet discarded every reply.

**Fix.** For a transfer by TCP, the transport shows which servers read their connections. While 13 of those are silent, each transmission waits four times as long as the previous one, up to a minute,
and the operation returns to its window of 2 transfers. The wait is checked at the old interval, so an outage, which closes the connections, ends it. The same mint now ends after 8 requests, and the test passed 3 of 3.

**What failed.** A first version multiplied the timeout once for each pass. It still sent 18 requests and took 92 s, and its long timers would have delayed the end of an outage.
A second waited whenever those servers and the ones that had answered were 13. A tester, a model, showed that one hung disk then delayed a payment by 55 s after an outage of 12 others (`hung-server-delays-resumption`).
My first guess, that verifying 17,500 signatures under the race detector takes the whole minute, was wrong: it takes 11 s of CPU.

**Cost.** A request that live servers drop, at their limit for the public key or with a full outbox, is repeated later than before. Payments of up to 32 coins are unchanged, and rely on admission.
Servers that take over 30 s for each request can still fall behind. Fewer than 13 slow servers have [their own entry](slow-quorum-member-starves-payment.md).

**Tests.** `TestLargePaymentEndsOnSlowServers` fails without the fix. `TestLargePaymentResumesSoonAfterAnOutage` fails if the wait ignores which servers are live, and `TestHungServerDoesNotDelayALargePaymentAfterAnOutage` with the second version.
