# A closure and a transfer disagreed on what was stored

Cases: `transfer-refused-as-closed-moves-coins`, `closed-account-token-makes-new-transfer`. Testers, which are models, found them.

**Symptoms.** Transfers that answered `account_closed` were delivered. A closed account's token made a new transfer under the key of a receive that had saved nothing.

**Causes.** A closure ends the client's operations, also a send that only awaits its sync, and that error became the send's answer. A repeat could get it too, if the closure came between the lookup of the payer and its key. The wallet that pays out a closed account, and answers those repeats, admitted new transfers.

**Fix.** A stored send reports its result despite the closure. `WalletForRepeat` syncs before it reads, and a transfer looks its payer up again after a concurrent closure. A closed account admits only payouts, and the change, refund or cancel of an earlier transfer.

**Cost.** One sync for a keyed request to a closed account.

**Tests.** `TestSendThatIsStoredBeforeAClosureSucceeds`, `TestClosedAccountMakesNoTransferUnderAFreeKeyOfItsHistory`.
