# Voting with locks

## The problem

A record was final on 13 votes of one round. Two sets of 13 among 25 can share exactly one server, so one server that voted both ways
let two wallets save one payment, with every other server correct. `corrupt-server-double-spend` showed it on real processes.

Four other bugs had the same root, which is that a round could only end by being proved dead:

| Bug | Cause |
|---|---|
| `corrupt-round-gives-two-records`, and a round raised by 1 | Raising a round dropped its vote, so a corrupt round hid a vote on which a certificate rested. |
| `absent-server-freezes-coins` | A fenced voter needed all 24 peers before it could vote again. |
| `split-vote-blocks-only-possible-winner` | A round that one absent server could complete never died. |
| [A restore misses a coin](bugs/restore-misses-coin-behind-unsaved-record.md) | One rollback could undo a record that a single server had installed. |

## Options

A model designed the rules, and another tried to refute them, on an abstract model of one coin. [Voting](../docs/voting.md) has the result.

| Option | Why not |
|---|---|
| Raise the thresholds to 14 | A split of 13 to 12 never ends, since one of the 12 may hide a 14th vote. Forcing the leader in the next round ends it, but 12 to 12 still waits for the 25th server, and rollbacks still undo records. |
| Fast Paxos with a fast quorum of 20 | Any 14 servers end any split, but they would complete a transfer from 8 spend tokens, and only 5 servers could be down on the fast path. |
| 19 votes or 14 locks, and permits | Chosen. The fast path is unchanged. It costs one more server for a payment, and a second sync with 14 to 18 servers. |

## Where the code differs from that model

| Difference | Reason |
|---|---|
| `Resolve` repeats its rules until nothing changes. | With exactly 14 servers, the own lock is the 14th, so one query can lock and decide. Stale reports of an epoch are allowed anyway. |
| A server leaves a round at once if the reachable servers cannot give any tag 14 votes. | Counting absent servers as possible voters would make 13 to 11 with one absent wait 15 s. Closing is always safe. |
| That rule ignores a peer that is more than one round ahead. | Found by reading: 13 correct servers and one corrupt round would otherwise close a round at every query, without end. |
| A fenced holder is no vote or lock, and an unfenced server adopts only from servers that can vote. | It keeps the guard against cloned disks. The first draft counted only unfenced servers, and deadlocked: see below. |
| A fenced server that cannot rejoin in the shared round tries the following one. | See below. |
| A voter asks for closing only if 14 servers answered. | Fewer cannot select a permit, so rounds would rise for nothing during an outage. |

## What the simulator found

Both were deadlocks with every server correct. Neither was a safety violation.

- After a reboot of all with one stored vote, the first fenced server rejoined alone in the next round. It then counted as having left the round,
  and the other 18 of 19 never reached a recovery quorum. Rejoining is safe in any round that a recovery quorum has not left, so they now try the next too.
- Unfenced servers a generation behind ignored holders that were fenced and rejoined. Those holders needed them to reach their round. Rejoined servers now count toward adoption.

## What the explorer found

No lowered threshold went unnoticed, and the real ones broke no invariant in up to 2 million states a search. The search of four groups with restarts did not end within 9 minutes, so it has no result.

Two artificial fleets, of 4 and 5 servers whose fast quorum is all of them, failed the check of progress: with so little slack, a fenced server can wait for ever for its recovery quorum.
The product has no such thresholds, so those two searches allow a stalled transfer, and check every other invariant.

A test on real processes showed once that a payer's cancel can beat 13 abandoned votes, since a server may select its permit before it has seen all 13. Nobody has saved such a transfer. Fourteen votes decide nothing either: they allow locks, and the record is final with 14 of those. The test therefore waits for the record before it expects the payee to win.

## `invalid` must be final

A transfer with 12 votes and a liar's can complete without its wallet. The earlier rule, 13 refusals, would then have dropped an intent whose coin arrived later.

| Option | Result |
|---|---|
| `invalid` only when all 25 servers show no vote | Sound, but a forged payment would stay pending whenever one server is down. |
| Bind each ballot to the spent root | Chosen for payments. A correct server votes only if the root of all 25 tokens is its record's, so 13 refutations of that root prove that no correct server has voted. `preview` and `receive` now apply one rule. |
| Send the root in each ballot | 16 more bytes for each coin and server. An XOR of token and root costs none; forging it needs tokens whose root is a chosen value. |

The binding costs the payee one Merkle root for each coin, 49 hashes beside about 100.

A mint has no such root, and servers with a replaced mint key may have voted. Fourteen refusals in round 0 rule out both 13 votes and a lock, since a server in round 0 has dropped no vote.
In a later round, two absent locks can still complete the mint, so all 25 must be settled.

One case stays: a payer hands over tokens of a version that does not exist yet, creates it later, and replays the payee's recorded ballots.
The coin then goes to the payee's seed, and only that payer loses.

## An absent AN

A vote without a ballot has no AN. As a zero value it would have keyed frames and authorized spends with a token that anyone knows.
The field is unexported, and its getter returns whether it exists. That had a side effect, which a failing test printed: package `fmt` does not call
the redacting `Format` of an unexported field, so `%+v` of a `State` showed the AN. `State` now formats only its public part.

## Cost

4fc1787 and 4e137765 ran alternately on an otherwise idle machine of 32 cores, three times each. The later commit has other wallet changes too. No run had a violation or a failed payment.

| Workload | Measure | 4fc1787 | With locks |
|---|---|---|---|
| `peak` | p99, ms | 19.5, 22.5, 13.2 | 11.5, 12.9, 11.7 |
| `peak` | Servers' CPU time, s | 349, 328, 327 | 315, 329, 321 |
| `storm-tenth` | Healed, s | 2.29, 2.21, 2.44 | 2.04, 2.21, 2.14 |
| `storm-tenth` | Storm p99, ms, against a quiet 8 | 35, 43, 52 | 59, 55, 51 |
| `settle-partition`, which leaves 14 servers | Storm p99, ms, against a quiet 78 | 244, 266, 241 | 470, 498, 475 |
| `settle-partition` | Last stalled payment, s | 0.12, 0.29, 0.13 | 0.85, 0.54, 0.95 |

The host withheld more CPU time in most runs of 4fc1787, so the first three rows show no gain, only no loss. The storm's p99 in `storm-tenth` seemed higher, but [a later series](earlier-one-machine-figures.md#voting-with-locks) showed no difference.

With exactly 14 servers the p99 doubles. A lock adds one round trip of 50 ms. The rest is [loss](bugs/lost-ballot-on-14-servers.md): a payment now needs the ballots and replies of all 14, where it could miss one before.

## What the cases found

Two places still waited for 13 replies or assumed one round trip. A model that ported the cases found both.

- A query dropped replies that came 2 s after the 13th, so a slow 14th server never completed a lock. A query on an unsettled coin now waits for 14.
- A large payment's second pass is a check, which shortens the stall time to 250 ms. On a link of 1.1 s the servers left each round before its locks arrived. A locked round now keeps the long stall time.
