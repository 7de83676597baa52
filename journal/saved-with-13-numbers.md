# Saved needs 13 ANs

A coin was saved on 13 records. A server can learn a record from its peers without the AN, so the wallet reported coins that
fewer than 13 servers, or none, could authenticate: 22 in `settle-partition`, and up to 506 in other workloads.

Thirteen servers voted for every record, and a vote holds the AN, so more replies usually suffice. A repair is needed only if voters become unreachable or lose state.

| Option | Verdict |
|---|---|
| A server that has the record takes the AN from a repeated ballot | No extra round trip, but it is a fix without tickets. Not built. |
| A new stored entry for a coin that has won but is not saved | Changes the wallet format and the history, although the stored intent already survives a crash. Not built. |
| The transfer collects tickets itself | A second repair client. Not built. |
| **A provisional coin in the ledger's memory** | Chosen. Repair's queries see it; balances and payments do not. The transfer's next pass sees the ANs and saves it. |

The cost: with exactly 13 reachable servers, one of which has the record without the AN, there are only 12 issuers, so the coin stays pending until a 14th returns.

With the rule removed, the trace `saved_without_numbers` fails.
