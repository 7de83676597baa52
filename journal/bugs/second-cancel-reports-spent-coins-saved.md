# A cancel reported coins that it had not taken back

Cases: `second-cancel-reports-spent-coins-saved` and `restored-cancel-reports-claimed-payment-saved`. Testers, which are models, found them.

**Symptom.** A second `cancel` under a new key reported the payment as `saved` again, although its coins were spent. In a restored wallet, a `cancel` also reported `saved` for a payment that the lost wallet had received with a salt,
and `taken` for one that the lost wallet had [taken back and moved on](restored-cancel-reports-payment-claimed.md).

**Cause.** A cancel copied the statuses of its send, and ignored that the send was uncertain. Two cancels that shared a transfer both got the coin.

**Fix.** A cancel follows the rules of a receive. One request gets each coin, and the others report `already_received`. A restored wallet recognizes a cancel's key by its memo. A coin whose winner is unknown is `uncertain`.

**Cost.** A second `cancel` exits with 11, not 0. If a send has one uncertain coin, a later cancel reports all its unproven coins so.

**Rejected.** Setting `is_repeat`: the manual tells callers to credit once for each key, and not to go by that field.

**Tests.** `TestEveryCopyReportsACancelUnderItsKeyAndNoOther`, `TestOneOfTwoRequestsGetsTheCoinOfASharedTransfer`, `TestRestoredCancelOfACoinThatMovedOnIsUncertain` and `TestOwnPaymentThatACopyReceivedWithASaltIsNotCalledTakenBack`.
