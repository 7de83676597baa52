# A retired key could keep its successor from recovering

The [limits of the incarnation bound](../incarnation-bound.md#limits) recorded that retired keys still sign incarnations. A model read the code for its effects, and reproduced one in a test.

## Cause and fix

A forwarded entry uses the quota of the server that it names, whichever key signed it. A faulty server with another server's retired key could
use that quota up, and peers then refused the successor's own IDs. Only entries under the current key now use it.
`TestIncarnationsOfARetiredKeyDoNotUseTheSuccessorsQuota` fails without that. It has no cost.

## The epoch

Such a server could still change the epoch without a quota, 400 times in a test against 256 with its own key, which delays payments while it runs.
These options were rejected by reasoning, while releases had to share an epoch:

| Option | Objection |
|---|---|
| Refuse or ration a retired key's entries from one peer | A correct server that alone holds one stays in its own epoch, also after the faulty server has stopped. |
| Leave them out of the epoch | A fleet that has had a succession would compute two epochs during a rolling upgrade. |
| A quota for each sender, like that for its own entries | The faulty server gives each of 24 peers a quota of other entries, so a correct forwarder has 24 quotas to pass on with one. After the faulty server stops, each holder's rest spreads at one a minute, and until then no quorum shares an epoch. A larger quota for forwarders is the faulty server's too. |
| The first holder countersigns, and the entry uses its quota | This would work, with a new field in the set, its stored form and the epoch's rules for mixed releases. It only lowers the rate to what the same server can do with its own key. |

A new wire version removed the objection to the second option. Once a set has an ID under a server's later key, the entries of its earlier keys are outside the epoch.
That in turn removes the objection to the first, so they now spread only from two peers, and one peer causes no write either.

- **Why it is safe.** A recovery must change the epoch of the servers that hear the recovering one. A server that knows the later key has closed the old key's link,
  and its epoch covers an ID that no process with the old key has.
- **Wrong guess: that the set alone can say which key is the latest.** Two peers' entries are merged without a signature check, so two disks of a rehearsal could bring a key
  that production never had. The real server's recoveries would then change no epoch. A key therefore counts only if the fleet file has that many.
- **What stays.** Between a succession and its successor's first ID, the retired key has no quota. Starting the successor ends that.

`TestRetiredKeyChangesNothingOnceItsSuccessorHasAnID` replaces the expected failure. `TestUnknownKeyOfTwoPeersHidesNoRecovery` covers the wrong guess.
