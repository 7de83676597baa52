# Bounding the set of incarnations

## Problem

Every server merged every incarnation that any peer showed, within a quota of 256 entries and then one a minute. A faulty server had that quota at each of 24 peers,
so by calculation it could grow the set past the 8 MiB of a peer message in days, after which no server could recover. Six simulator seeds did not finish in 240 s;
the one that was inspected had 1,600 entries.

The set also grew with each real recovery, and a faulty server can pose as one that keeps recovering. So a bound must either refuse a real recovery, or forget.

## Options

Only the last row was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| A fixed limit on one peer's entries | A peer that forwards a forger's entries looks like the forger. Correct servers that reach the limit never share an epoch. |
| Hash only entries with 9 vouchers | A server that alone has seen 9 stays in its own epoch while they are down, so 13 servers may not suffice. A server's own IDs stay unbounded. |
| Drop the unvouched entries of a silent peer | While a faulty server shows each peer other entries, no two share an epoch. |
| Keep each server's highest entries, unsigned | Forged ones evict a correct server's, which must then recover. |
| Sign, and limit the entries of each key | A crash loop uses up the key in hours, and only a succession replaces it. |
| **Sign, and keep the 128 highest entries of each key** | Eviction touches every rule that reads the history; see below. |

A server now displaces only its own entries. "The 128 highest of the union" does not depend on the order of merges, so correct servers reach one epoch.
A key has at most 256 entries, and a correct one 128: 3,200 in all, at about 90 bytes each on the wire.

A signature also ends the doubt about forwarders. An entry from another server than its own is either real, or a correct server has admitted it, so it is never refused.
The quota applies only to a server's own entries, and forwarded ones use it up too.

## What eviction must not break

| Rule | Change |
|---|---|
| A recovery changes the epoch for good | A server serves only while its number is above all that its key may have evicted. Its next number is higher, so any set that it served in would keep the next ID. |
| An abandoned disk is discarded | A disk that meets an unaccounted ID, and whose served ID is older than the retained ones, is discarded with horizon 0. |
| A horizon hides no lost AN | It is 0 unless the set has every number in the range. Numbers now follow the highest, instead of counting IDs. |
| Only a foreign disk is foreign | An ID that two peers may have evicted counts as unconfirmed only beside an unconfirmed ID of the disk's own server. |
| A replaced disk can take a higher number | One entry raises its server's number by at most 16. |
| A crash loop ends | The delay before an ID grows to the quota's minute, instead of 10 s. A backlog of over 128 IDs would otherwise never be admitted. |
| Stored data opens | Lineage version 4. Earlier entries stay unsigned, are never evicted, spread only from two peers, and are outside the epoch. |

## Results

No schedule has 128 recoveries of one correct server, so the search also ran with the constant set to 2 and to 3. The faulty server signs the entries that it falsifies.

| Version | Seeds from 2,000,000 | Failures |
|---|---|---|
| The highest entries, whatever their trust | 12,000 with 2, and with 3 | 8 and 6 |
| Also the highest vouched entries | 24,000 with 2, and with 3 | 0 |

**Wrong guess: that one list for each key suffices.** In the three failures that were shrunk, a faulty server's unvouched entries had evicted all its vouched ones, and its next disk was
not seen to be abandoned. Vouched entries now have 128 slots of their own, which the epoch ignores, because servers differ in what they vouch for.

Another 100,000 seeds from 2,100,000, with the constant at 2 and at 30316b8, had four failures. Each was shrunk, and passes with 128:

| Seeds | Cause |
|---|---|
| 2157991, 2179817 | A false alarm. A late aborted ID started a recovery between a reply and its sync, and the check expects the synced state to serve. |
| 2184507 | Two late aborted IDs made an intact disk be discarded; see the limits. |
| 2170813 | A faulty server showed each peer other IDs of its own, so no two vouched for the same one, and its empty disk was not marked as discarded; see the limits. |

A review found two mistakes by reading, and each now has a test. The limit on a number wrapped at 2^32, so one forwarded entry under a retired key blocked its server for ever.
And an unsigned ID that no peer had heard of broke the chain of predecessors; a new ID now also names the last served one.

| Seed | Before, s | Signatures and eviction, s | Forwarded entries use the quota too, s |
|---|---|---|---|
| 347700, 561900, 734900 | over 240 | 57 to over 100 | 18, 18, 25 |
| 353900, 635800, 1001900 | over 240 | 2 to 6 | 2, 4, 3 |

Each is one run on a busy machine, the last column as a profiled test, and both before vouched entries had slots of their own. At 0704c05 the search command took 31, 25 and 47 s, and 2, 5 and 3 s.
The slow three still have a few hundred epochs, each of which costs 600 heartbeats with the whole set.

## Limits

- A faulty server can still change the epoch 256 times, and then once a minute; up to 24 times as often if it times its messages to all peers. That delays payments while it runs.
  In one run of 25 servers in memory, with 1 ms links and a new entry every 10 ms, a payment took 10 ms. A wiped server had its ANs after 2.3 s, once the quota had run out.
  The quota was left as it is: a smaller one would also delay a correct server in a crash loop.
- A retired key stays valid for incarnations. A faulty server that holds another server's can change the epoch without a quota, but evicts only that key's entries.
- A faulty server can evict its own history, after which its old disks are not recognized. It must return with an empty one.
- If 128 aborted IDs of a server reach the fleet only after it has served again, it discards its intact disk, and keeps a copy.
- An entry takes about three times the bytes that it did. No recovery was timed with a full set.
- A wallet that has missed 127 recoveries of one server repairs all its coins there.
- A set from a copy of the fleet has valid signatures. If a server has recovered 128 times more in that copy, the set makes it recover once.
- A foreign disk is missed if the fleet has evicted most of its IDs and its own server did not recover in the copy. A clone from memory images was not recognized before either.
