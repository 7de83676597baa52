# One `saved` among copies, and a restore by label

## Problem

With the binary of 5d13407, `cp -a shop copy` and one payment gave `saved` and exit code 0 in both directories. Copies derive the same
ANs and root, so the servers cannot tell their ballots apart. A restore read 99 bytes per coin of the fleet, listed only final records, and
kept no progress. Both needed something in the record that the seed does not determine, or that servers can match cheaply.

## The memo

| Option | Result |
|---|---|
| A random salt in the ANs | Not built. A seed could no longer derive its ANs without reading the salt from the servers, and old coins would need a second derivation. |
| Servers say "this ballot was the first" | Not built. A lost reply or a crash makes the first sender a second one, and two copies can each be first on some servers. |
| A memo in the tag, with 40 random bits | Chosen. Copies become rivals, so rounds, certificates and recovery decide between them with no new server rule. It costs 8 bytes a coin. |

What the obvious version gets wrong:

- **Comparing by root adds up the votes of two memos.** Two votes each among five servers look like a fast quorum. `findRecord` first picks
  one memo, a final record's or the most voted, and then applies the unchanged rules. The trace `votes_of_copies_are_added_up` keeps this.
- **The loser must store the winner's memo,** or its fixes name a tag that no ticket covers.
- **The loser's history must not say "saved".** A repeat under an idempotency key reads the history, and also turned `already_received`
  into `saved` whenever the earlier call had been open. Hence the entry kind "adopted".
- **A backup carries its pending intents' memos.** A restore draws new ones. A plain copy of a directory cannot be told from a restart,
  so it remains the one exception.

A server that voted for the losing memo drops that AN at the confirmation, although it is the right one. Keeping it would save a fix in a rare race and
add a rule to the replica, so repair handles it.

## The scan

The first plan returned every fenced coin. That list has no bound, and it is not needed: a server that has any fence in a range does not count toward
the 13, and 19 servers of any kind include one of the 7 holders that survive 6 rollbacks. The price is `no_quorum` with 13 to 18 servers up and a fence
on too many of them, even if it is on another wallet's coin. A stuck coin cannot block restores while 19 answer.

| Version | Bytes per coin of the fleet | 30 coins among 1 million | Commit |
|---|---|---|---|
| Unlabeled coins from 14 servers | 99 | 1.85, 1.33, 1.14 s | 5ad779a |
| From one server, with a digest to the others | 7.3 | 1.18, 1.28, 1.27 s | 43ede9e |

The digest gains nothing on loopback, only bytes. It matters because on the day of the upgrade every coin is unlabeled and every seed is old.
docs/performance.md has the figures at 15 and 60 million coins. One of six unlabeled restores at 15 million took 44.8 s instead of about 12, at a load
average of 250; it did not recur, and its cause is unknown.

The estimate for the server's scan was 0.15 s for 60 million coins. It takes 0.35 to 0.43 s on a loaded machine, with the memos inside the 24-byte tags, so that it reads
1.44 GB. A separate array would cut that to a third, at one more cache miss for every vote; it was not built.

Two mistakes:

- The rate limit first answered "busy", which wallets treat as a lost packet. A deferred restore would have given up after four tries and
  blamed unreachable servers. It now answers with an empty page, and the wallet waits.
- The server for the full download was first drawn from all 25. With one down, the trace `scan_hides_votes` ran into its timeout.
  A first page of one ID now finds the servers that answer.

New seeds have a flag that skips the unlabeled coins. A marker inside the seed would have needed no format change, but an old binary would accept
that seed and give it unlabeled coins, which a later restore would miss. An old binary refuses the flag.

## Can the checks fail?

The simulator's checker used to forget a wallet's credits when it opened a backup, and accepted any result of a scan. It now runs a restored copy beside a wallet,
and requires that a successful scan misses no saved coin. Of 30,000 schedules at 77c9dfc, 3,608 had a transfer saved by a copy, and none failed. The removals ran there with 500 seeds:

| Safeguard removed | Trace that fails | First failing seed |
|---|---|---|
| Each intent has a nonce of its own | `copy_saves_again` | 3 |
| Only the winning memo is saved | `copy_saves_again` | 3 |
| A restored intent gets a new memo | `restored_intent_saves_again` | 104 |
| A scan lists votes | `scan_hides_votes` | 421 |
| A scan does not count a server with a fence | `scan_hides_fences` | none |
