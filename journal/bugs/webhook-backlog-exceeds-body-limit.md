# webhook-backlog-exceeds-body-limit, webhook-backlog-exceeds-timeout, webhook-retries-on-dead-connection

A tester, a model, stalled webhooks in two ways. After an outage, a batch of 124 kB met a receiver's limit of 100 KiB, and was repeated forever.
And after a NAT had dropped an HTTP/2 connection, every retry went to that connection for 993 s.
A second tester stalled a receiver that needs 40 ms for an event with one burst, and no fault.

**Cause.** A retry repeated the stored bounds whatever the failure was. A timeout ends only an HTTP/2 stream, and nothing checked the connection.

**Fix.** `Deliver` halves a batch whose error wraps `ErrTooLarge`. The sender returns that after 413, and after three timeouts or 504s in a row of requests that it had written.
No smaller batch spans the end of the refused one, so a receiver that had stored it sees only whole repeats. The sender has its own transport, which pings a silent connection after 10 s.
Halving alone costs a slow receiver 90 s a step, so a batch is also sized to take 10 to 20 s at the speed of the last one.

**Two regressions of the first version,** found by a third tester (`brief-504-throttles-webhooks-under-load`, `webhook-latency-pins-batch-to-one-event`). It had two limits, and either could stay at one event.
The halved one returned only without a backlog, which it prevented. The paced one charged a fixed latency of over 5 s to the events. One limit replaces both, and every success raises it.
That version let a batch outgrow a gateway which answers 502 after 15 s (`webhook-batch-outgrows-15-s-gateway`, by a fourth tester). Any failure after 5 s now counts as slow. That alone still wasted 45 s, and failed the case, so a batch aims at 20 s only for a receiver whose fastest answer is slow.
That minimum first covered the daemon's whole life (`one-fast-webhook-answer-throttles-later-latency`, by a fifth tester). It now restarts whenever the backlog is gone.
A sixth tester found [two delays that remain](../open-bugs.md#not-yet-fixed); the restart caused one of them.

**Rejected.** Halving after every failure changes the `webhook-id` of events that a receiver may have stored, in each ordinary outage. A flag for the size would leave the default stalled.

**Cost.** After three lost answers in a row, a receiver that skips repeats only by `webhook-id` sees stored events again. The manual already asked for skipping by event ID.

**Tests.** The seven cases, `TestBatchLimitFollowsALatencyThatRises`, `TestBatchLimitDrainsABacklogAtEachKindOfReceiver`, `TestDeliveryFitsABatchToTheSpeedOfItsConsumer`, `TestDeliverySplitsABatchThatIsTooLargeWithinItsBounds`, `TestPageIsTooLargeAfter413OrThreeTimeouts` and `TestRetryLeavesADeadConnection`.
