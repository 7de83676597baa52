# restored-shop-calls-respent-change-cancelled, salvaged-stored-cancel-answers-not-found

A tester, a model, found two wrong answers to repeats while it checked the fixes of cancelled change and of salvages. Neither moved a coin.

| Symptom | Cause | Fix |
|---|---|---|
| A restored shop called change cancelled, and advised to send it again, although it had paid another order. | A salted memo does not show whether a cancel or a receive brought the coin back. The result said both `cancelled_repayment` and `is_repayment_uncertain`. | Beside the second, it counts only the coins that a cancel of the history has taken back. |
| The repeat of an intact cancel exited 1 after a salvage had lost its send. | The repeat read the send, which it needs only for coins that the cancel omits. | Without the send it reports the cancel's own coins. |

A further tester checked those fixes. The first had omitted `cancelled_repayment` for any uncertain coin, which hid a cancel that the history had (`uncertain-coin-hides-recorded-cancel-of-change`).
And package `mobile` returned an uncertain refund as `refunded`, because it tested the refund before the error (`mobile-hides-uncertain-refund`).

**Cost.** One more read in the repeat of a receive whose change has uncertain coins.

**Tests.** The four cases.
