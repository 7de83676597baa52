# winner-reports-taken, lost-winner-never-reports

An independent tester, a model, let a receive win while its wallet was closed, and had a restored copy spend the coins. The repeated receive said "taken by someone else".
In the second case the winning wallet is lost before it reports, and the restored one says `already_received`.

**Cause.** A server keeps only a coin's newest record. Two histories then look the same: this wallet won and a copy paid a supplier, or a rival won and paid that supplier.
Likewise a backup and the servers are the same whether or not the lost wallet had reported.

**Fixed part.** The message claimed what the wallet cannot know. It now says that the coins "have another owner", which is true in both histories, and the manual names the copy as a cause.
The wording is the same for every generation, since the stored operation, from which every answer is built, has one status for both.

**Open.** Neither script passes. The previous memo in each server record would cover only one onward transfer, and a memo derived from the idempotency key would let two copies both report `saved`. Neither was built.

**Later.** [Memos now derive from the key](../operation-state-machine.md#memos-from-keys), which fixes the second script.

**Fixed by the outcome `uncertain`.** The wallet cannot know the answer, but it can know when it does not.

| Option | Result |
|---|---|
| Each server keeps the last k tags | Covers k onward transfers, for 24 bytes a coin each, and recovery must compare them. The case itself needs 2. Beyond k it needs the outcome below anyway. |
| Each server keeps every memo | Complete, but 8 bytes for each transfer for ever: 600 GB a year at 2,400 transfers a second, and a history of each coin. |
| `uncertain` for every coin that has moved on | Sound, but every replay of an old payment, the usual fraud, would get it. |
| `taken` only if 13 servers answer the first transmission | A slow link or a busy machine retransmits, so one old payment would get either answer. |
| **`uncertain` if the intent is from an earlier run, is 10 s old, or has a key in an open gap** | Built. A later `receive` of that coin gets it too: in the first version a second repeat said `taken`. |

**What stays.** A copy that is restored, finds the coin and spends it within 10 s of the first ballot, while the running original hears no reply, gives `taken`.
No rule with one round trip excludes that: the replies to a delayed duplicate of a winning ballot equal those to the first ballot of an old payment.
A wallet with one copy can get `uncertain` when a payer cancels and spends onward during its outage. The manual says that it then was not paid.

**Tests.** The case, `TestReceiveOfACoinThatMovedOnIsUncertainOnlyIfItCanHaveWon` and `TestWinnerIsKnownOnlyFromTwoHoldersOrADecision`.
