# One wallet grew a server's queues without a bound

Case: `grant-queue-memory`. Found by a tester, a model, at 23ae138.

**Symptom.** Polls that alternately asked for and withdrew 25 grants gave one server 41 million queued grants and 1.6 GB after 71 s.

**Cause.** A removed grant was only marked, and left the queue when it reached the head. One grant that really waited kept all later ones there.

**Fix.** `fifo.CompactingQueue` drops the marked elements whenever its length has doubled. The grant queue uses it, and so do the retry queues and the relay's
queues, which cancel in place too. Reusing the marked grant would have kept its old position and priority, and fixed one queue only.

The installer's queue had no bound either: a fix counted towards `maxPendingCoins` only once the installer had taken it, and never if its tickets were invalid. It now counts from its verification.

I read the server's other queues. Reply groups, stalls, the journal's list, sealed fixes and public-key requests have limits. The query schedule and the certifier grow only with stored votes.

**Cost.** A compaction holds the subscription lock for one pass over a queue. Fixes with invalid tickets can get valid ones refused as busy while the installer is behind.

**Tests.** `TestRemovedGrantsDoNotAccumulateBehindAWaitingOne`, `TestAnsweredMessagesDoNotAccumulateWithoutPopDue` and `TestFixesThatAwaitSubmitCountAsPending`.
The first one initially passed without the fix, and I blamed a stale counter. It had run no tick, so the target was still open and no grant waited.

**Limit of the script.** Since the gateway queues each subscription once, it also passes without the compaction. It shows only that memory stays bounded under its flood.
