# Copies of the incarnation set filled a slow link

Case: `incarnation-set-floods-slow-link`. An independent tester, a model, found it at 23ae138.

## How it showed

After 14 reboots of the fleet, a server with an intact disk of 10 coins needed 266 s and 258 MB to recover behind 8 Mbit/s.

## Cause

Each of 24 peers put its whole set into every heartbeat until that was acknowledged, and answered each repetition of a set read, 20 a second.
The acknowledgements waited behind those copies, so the queue fed itself.

## Fix

A heartbeat now has a sequence number, and echoes the peer's latest. A link is ordered, so an echo shows that every earlier message has arrived or is lost.
Until then a server repeats neither a revision of its set nor its answer to a set read, and has at most 3 revisions in flight.
A pass of the set read times out 3 s after its last new answer, not after its start. The script's server now serves after 5 s and 3.9 MB (one run).

A backoff timer was rejected by reasoning: after a partition it would delay the common epoch by its longest interval.

## Cost

A heartbeat has a flag and two more fields within wire version 3. A peer of 23ae138 ignores them, and gets the set in each heartbeat as before.
A lost set or answer is repeated after up to two heartbeat intervals. Sets are still sent and logged whole.

## Tests

`TestSlowLinkQueuesNoRepeatedIncarnationSet` counts 40 answers and 11 heartbeats with the set without the fix. `TestLostIncarnationSetsAreSentAgain` covers losses.
