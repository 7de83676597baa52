# outage-blamed-on-slow-disk

An independent tester, a model, repeated a pending receive with a timeout of 300 ms while all servers were stopped. Half of the answers blamed the wallet's disk.

**Cause.** A call without a request counted as delayed by a sync. A repeat can also lie between two retransmissions of the transfer that it awaits.

**Fix.** Once a host has sent any request, a short call that has seen none at half of its timeout sends the probe that longer calls have. The cause then follows from the answers.

**Cost.** At most one probe for such a call. A running daemon with a slow disk now says that the timeout ended while the servers were answering.

**Test.** `TestShortRepeatCountsTheServersThatAnswer`.
