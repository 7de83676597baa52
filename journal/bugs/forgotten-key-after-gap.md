# Two wrong guesses about a key that a gap has hidden

Reviewing models found both by reading.

## `taken` for a payment that the lost wallet had received

**Cause.** A keyed `receive` of a coin that had moved on was `uncertain` only while the gap was open. After the acknowledgement the shop would ask for a second payment.

**Fix.** It is `uncertain` in any wallet that has had a gap, unless the request has the current restore ID. The HTTP API now reads `Restore-Id` for every `receive`. One new bit in the gap's state says whether a gap preceded a confirmed move; earlier releases ignore it.

**Cost.** In such a wallet, a replayed old payment without a restore ID is `uncertain`.

**What stays.** A second copy that finds, rotates and spends a coin within 10 s [still gives `taken`](winner-reports-taken.md). A check before the first ballot would not change [what is refunded](change-and-refund-rule.md), so it was not built.

**Test.** `TestReceiveOfACoinThatMovedOnIsUncertainOnlyIfItCanHaveWon`.

## A forgotten coin passed for a new one

**Cause.** A keyed transfer during a gap's search had the same memo as its forgotten twin. The wallet called the coin new if 13 servers said that they had lacked the record, and 12 lagging servers and one liar can say that. A `send` could then void a forgotten payment.

**Fix.** Such transfers get a salt. A forgotten record then has another memo, so the wallet adopts it, marks it as restored, and reports it under its key. The count of servers is gone.
A new coin is now also spendable after lost replies, and with fewer than 19 servers.

**Cost.** Those memos state no tenure. If the forgotten transfer had a salt too, the two are equal 1 time in 4,080.

**Test.** `TestKeyedReceiveDuringASearchIsRestoredUnlessItsRecordIsNew`. Its servers had echoed the ballot's memo as the forgotten record, and now show the one that a forgotten receive has.
