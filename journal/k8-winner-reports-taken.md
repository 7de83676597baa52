# k8-winner-reports-taken, k8-lost-winner-never-reports

An independent tester, a model, let a receive win while its wallet was closed, and had a restored copy spend the coins. The repeated receive said "taken by someone else".
In the second case the winning wallet is lost before it reports, and the restored one says `already_received`.

**Cause.** A server keeps only a coin's newest record. Two histories then look the same: this wallet won and a copy paid a supplier, or a rival won and paid that supplier.
Likewise a backup and the servers are the same whether or not the lost wallet had reported.

**Fixed part.** The message claimed what the wallet cannot know. It now says that the coins "have another owner", which is true in both histories, and the manual names the copy as a cause.
The wording is the same for every generation, since the stored operation, from which every answer is built, has one status for both.

**Open.** Neither script passes. The previous memo in each server record would cover only one onward transfer, and a memo derived from the idempotency key would let two copies both report `saved`. Neither was built.

**Later.** [Memos now derive from the key](operation-state-machine.md#memos-from-keys), which fixes the second script.

**Test.** `payments.txtar` of the commands has the wording.
