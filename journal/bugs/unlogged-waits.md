# Waits for an absent server were silent

Cases: `power-loss-waits-within-bound`, `recognized-disks-halt-fleet`, `absent-server-freezes-coins`, `split-vote-blocks-only-possible-winner`.
Independent testers, models, found them at 23ae138. Ending them [changes the voting or discard rules](../waits-for-absent-servers.md). None loses a coin.

Only the second logged anything. Now a server logs a warning after 10 s, and then once a minute, with the servers that it waits for and the remedy:

| Wait | Remedy in the line |
|---|---|
| A recovery lacks its quorum | Start the absent servers, or replace their disks. |
| Too few servers confirm some disks | Start the absent servers on their own disks. An empty disk vouches for nothing. |
| Too many servers have discarded their data | Start the absent servers, or put the data back. |
| A fenced coin or a split vote | Start the absent servers, or replace their disks. |
| A record with at most 6 reachable holders | Start the absent servers. |
| A [corrupt round](corrupt-round-gives-two-records.md) | Replace that server's disk. |

A server watches one waiting coin at a time, so the log costs no memory for each coin. `TestEachWaitIsLoggedWithItsRemedy` shows each line, and that an abandoned vote or a recovery beside one absent server logs none.
