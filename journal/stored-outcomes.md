# Answers from the stored operation

## Problem

At 3ef1663 a receive, cancel, rotate or mint built its answer from the client's callback, and then corrected it from the history in
four places. The stored operation listed only the coins for which that call had written an intent, and could not tell `invalid` from `taken`.
A first answer, its repeat and the history could therefore differ:

- A keyed retry that raced the daemon's own completion said `already_received`, while its operation had `saved` 200.
- A repeated cancel listed 1 coin instead of 10, and so hid that the payee had the other 9.
- A receive of the wallet's own payment and its cancel both said `saved`.
- 50 repeats of one rejected receive stored 50 operations.

## Decision

An operation lists every coin of its request, and is stored under the client's lock, so no outcome falls between the plan and the intents.
The history's tracker gives each coin to one operation. `buildTransferResult` reads the stored operation; the callback only ends the wait.

| Question | Options | Choice |
|---|---|---|
| How is an old credit recognized? | The ledger's last 64 coins, and payments with the same first coin: misses a coin within another payment. A scan of the history after `taken`: a backup of 10 million operations takes 39 s, and any customer could trigger such a read. An index row for each coin: 100,000 rows for the largest payment. | One row for each block of 64 IDs and generation: 1,563 rows for 100,000 consecutive coins, and still one for each scattered coin. |
| What does the retry of a receive without a key say? | Only the coins that it saved itself: a paid order looks unpaid. Always the whole first result: a replayed payment is new money twice. | The whole operation, until one final answer was given. The command holds a stored key until it has printed. The library remembers in memory, because a stored key would add a third sync to every receive; across a restart it continues only a transfer that is still pending. |
| Does a second cancel, under another key, say `saved`? | `already_received` would make `saved` unique, but a rerun of a killed `cancel` would then fail. | It says `saved`, as before, and stores nothing. |
| What does a check do with a coin that a copy cancelled? | Scan before the check in a restore: leaves the claim check, and rolled-back directories, wrong. | Every check adopts a successor that has the seed's label and root. |
| What does `send` do during a restore? | Warn: still pays with spent coins. Refuse: blocks a hosted wallet for the whole search. | It checks its coins once, and is refused only without a quorum. |

## Failures

- The first version held the lock on a payment for the whole call, so a second key waited behind the first and got `timeout` instead of `no_quorum`.
  A call with a key now holds it only for the lookup.
- A test reopened a wallet after the servers had returned, and expected the retry without a key to say `saved`. The abandoned pass had
  retransmitted and finished before the close. That is the library's limit above.

## What cannot be known

A restored wallet cannot tell a lost cancel from a lost receive of its own payment, and shows both as taken back. If the cancelled coins were
transferred again before the restore, no server has the record any more, and the payment shows as claimed.

## The model

`test/walletmodel` runs receives, partial and forged payments and cancels through the library, the commands and HTTP, under timeouts, interrupts, kills and restores.
Seeds 2 to 5, with 150 payments each, found one more fault: a check adopted a coin without any operation that the credit index covers, so a replay said `taken` once the
ledger had forgotten the coin. An adoption is now a `restore` operation, and those seeds pass. The default seed fails within 27 payments after each of five removals: the rule for
an own receive, the single payee, the credit index, the continuation without a key, and the adoption.

Operations of version 2 lack the coins that they did not start, so a repeat after the upgrade would have reported a partly paid order as whole. The repeat adds them from the request.
