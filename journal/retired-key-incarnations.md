# A retired key could keep its successor from recovering

The [limits of the incarnation bound](incarnation-bound.md#limits) recorded that retired keys still sign incarnations. A model read the code for its effects, and reproduced one in a test.

## Cause and fix

A forwarded entry uses the quota of the server that it names, whichever key signed it. A faulty server with another server's retired key could
use that quota up, and peers then refused the successor's own IDs. Only entries under the current key now use it.
`TestIncarnationsOfARetiredKeyDoNotUseTheSuccessorsQuota` fails without that. It has no cost.

## What remains

Such a server can still change the epoch without a quota, which delays payments while it runs. It evicts only the retired key's entries, and starts no recovery.
`TestRetiredKeyChangesTheEpochWithoutAQuota` shows it as an expected failure. These options were rejected by reasoning:

| Option | Objection |
|---|---|
| Refuse or ration a retired key's entries from one peer | A correct server that alone holds one stays in its own epoch, also after the faulty server has stopped. |
| Leave them out of the epoch | A fleet that has had a succession would compute two epochs during a rolling upgrade. |
| A quota for each sender, like that for its own entries | The faulty server gives each of 24 peers a quota of other entries, so a correct forwarder has 24 quotas to pass on with one. After the faulty server stops, each holder's rest spreads at one a minute, and until then no quorum shares an epoch. A larger quota for forwarders is the faulty server's too. |
| The first holder countersigns, and the entry uses its quota | This would work, with a new field in the set, its stored form and the epoch's rules for mixed releases. It only lowers the rate to what the same server can do with its own key. |
