# lost-cancel-counts-as-incoming

An independent tester, a model, left a `cancel` pending, let the payee claim the payment, and ran `check`. The payer's balance then showed the claimed coins as incoming.

**Cause.** The check removed the holding and kept the cancel's intent, and every intent without a holding counted as incoming.

**Fix.** An intent without spend tokens or a mint signature can bring no coin once its holding is gone, so balances and listings omit it. That also covers a rotate of a coin that a copy spent, and a restored backup.
The intent is not dropped: the cancel stays pending in the history until `resume` or its repeat reports the coins as `taken`.

**Cost.** A counter in the ledger. It pushed `Client` out of its size class, so the transfer queue's counter became an `int32`.

**Test.** `TestClaimedCoinOfAPendingCancelIsNotIncoming`.
