# A check of the shorter fix, the store and the relays

A model that wrote none of the code read the changes since d2cff07 to tickets, keys, recovery, the store and the repair pipeline, and tested them.
It found nothing that loses a coin or gives a wallet a wrong verdict. Both findings follow from [the fix without paths](fix-without-paths.md).

## The benchmark did not test the ANs that a host repairs

The final audit tested a coin's AN only if the record had a vote or a fix of it. The record lacks a host's traffic.
That was enough while the target verified each AN. Afterwards, a host that installed wrong ANs looked healed.

A build whose fixes carry a zero AN showed it, with one host, 2,000 coins and one wiped server. The report had 1,998 coins healed by a fix in 0.83 s, and only 4 violations, for coins that had also been paid.
The audit now tests every coin that a host may have fixed, and the same run has 1,996 violations. The correct build passes. That defect is now one of the benchmark's mutants.

## One tenant could slow the repair of all accounts

A tenant who knows its seed can give 12 issuers a wrong AN for its own coin. No issuer refuses that coin, and no box over its part opens.
A check shows every coin of the part as passing, so the host shared two more parts among them, then loaded every account and gave each its own parts.

In virtual time, a host had 3,072 coins in 512 accounts, one server was wiped, and one account had wrong ANs for its 6 coins:

| Design | Time until the others healed | Accounts loaded | Requests for tickets |
|---|---|---|---|
| No wrong AN | 0.06 s | 0 | 3 |
| Three shared parts | 4.81 s | 512 | 1,958 |
| **The third is divided into 32 classes of accounts** | 0.76 s | 16 | 119 |

Dividing the second part too was rejected on paper. Honest coins are often refused once, and their small parts would lengthen every storm.
A tenant with 32 suitable accounts still causes the former delay, which is within the protocol's limit on floods.

## What held

| Question | Answer and evidence |
|---|---|
| Can anyone but the owner set an AN? | No, by reading. Tickets cover tags, duplicate issuers and issuers without a key stay out of the aggregate, and a new record drops the AN. |
| Can wrong ANs harm a payee? | No. `TestPayeeGetsItsVerdictDespiteThePayersWrongANs` has 1 to 25 of them, with 14, 18 and 25 running servers. The token of a wrong AN is `invalid`, and the right payment is `saved` and healed. Later rounds and overloads were only read. |
| A copy, a restore or a cancel? | By reading, only those of the owner who sent the wrong AN. Its checks call the coin healthy, and its restore can miss it. |
| Can a false root stop a repair? | No. The wallet derives the trees after any box that does not open. |
| Segments loaded in place, block checksums | Read. Both writers of a generation update the checksum. The tests of loading pass under the race detector, which also checks the pointers. |
| Catch-up workers, liveness, commit spacing | Read. A worker rechecks under the writer lock that its comparison still exists. A longer liveness only adds waits. |
| Hand-over to backups, separate relays, revocation | Read. A claimed repair returns after 2 s, a relay's numbers verify no recovery, and a link carries only boxes and fixes. |
| Mints in value ranges, skipped empty IDs | Read. A signature binds the value, and a scan skips only what every server of a cover shows as empty. |
| Can an install time report a heal that did not happen? | Only a passing result that was synced counts, never before its server serves, and only for a coin that is later seen passing. It can be too early if a second fault begins within milliseconds of the first one's fix. |

The simulator passed the seeds 60,000,000 to 60,007,999.

## Changed tests

| Test | Verdict |
|---|---|
| `TestSeparateTicketsAreVerifiedOneByOne` | "Another AN" is gone with its rule. Its replacement changed only the root, and now changes the memo too. |
| The key's test lost "two shares swapped", and the codec's "fix without a path". | Both are valid by design. Each share still changes the key alone. |
| `TestQueueOfTheBulkClassHasOnlyTheLimitOfOneServer` | It measures after a second, because only a lasting queue counts. A new test covers stalls. |
| The tests of the commit pacer, checkpoints, assistance, fragments and the MTU | They have new figures for new behavior, and are as strict or stricter. |
| The simulator's check that an AN belongs to its record | It exempts only the exact AN that the attacker has sent in its own fix. |
| `BenchmarkCatchUp` in the store | It was deleted, and had no assertion. A benchmark of a wiped server's writes was added. |
| All others in these packages | They follow signatures, encodings or fixtures, and assert the same. |
