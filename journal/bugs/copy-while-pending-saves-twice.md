# copy-while-pending-saves-twice: an attempt that failed

An independent tester, a model, copied a wallet directory while a `receive` was pending. Both copies reported `saved`, since they share the intent's memo. It is now fixed: a copied directory is noticed and draws new memos, and [a key's memo is derived](../operation-state-machine.md#memos-from-keys), which removes the dilemma below for receives with a key.

**Attempt.** The commit "Try new memos for pending transfers that no server shows" checks a stored transfer on all 25 servers before its first ballot. If none shows a vote or a later record, it stores a new memo.
That needs no way to tell a copy from a moved directory.

| History, on real processes | Today | With the attempt |
|---|---|---|
| All servers are down, the directory is copied, and both repeat the `receive` (this case). | Both say `saved`. | Right: `saved` and `already_received`. |
| The same, but 12 servers were up and voted. | | Both say `saved`. |
| As the first, but the original dies at its output and is lost (`copy-reports-receive-of-lost-original`). | Right: the copy says `saved`. | The only wallet says `already_received`, so the order stays unpaid. |

**Why no variant helps.** In the first and the third history the copy has the same disk, and sees the same servers. It must say `already_received` in one and `saved` in the other.
The attempt only chooses the other error, and that also hits a wallet whose `wallet.db` returns to an older file. Keeping the old memo beside the new one would
cover ballots that arrive after the check, but not this: the winning memo is on the lost disk.

With an idempotency key both answers name one operation and have `is_repeat`, so an application that books by key or operation ID credits it once.
