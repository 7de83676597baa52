# A repeat called change cancelled that was not

A tester, which is a model, found this in the fix of [repeat-returns-cancelled-change](repeat-returns-cancelled-change.md). No release has it.

**Symptom.** A customer paid a second order with the change of the first. While that `receive` was pending, the repeat of the first had `cancelled_repayment`, and advised sending the change again.
So did a repeat beside a pending `cancel` of change that the payer had claimed. After a partial `cancel` the amount was the whole change.
In the reverse case, a restored wallet returned change that a forgotten `cancel` had voided, and exited with 0.

**Cause.** Any pending transfer of a coin counted as a `cancel` that had won.

**Fix.** `cancelled_repayment` has only the coins that the history shows as taken back. A repeat drives a pending `cancel`, and answers `timeout` if that stays undecided.
If a gap hides who spent the change, it answers `outcome_unknown` with `is_repayment_uncertain`.

**Cost.** No message or write, unless a `cancel` is pending. The uncertain answer also comes when the payer has claimed the change and spent it, because both histories leave the same records.

**Rejected.** An amount of 0 while the `cancel` is pending: a shop would conclude that it owes nothing. `is_withheld` for the uncertain case: it says that nothing was paid.

**Tests.** `TestRepeatReturnsChangeThatPaysAPendingReceive`, `TestRepeatWaitsForAPendingCancelOfClaimedChange`, `TestCancelledChangeOmitsItsClaimedCoins` and `TestRestoredRepeatReportsChangeThatMayBeCancelledAsUncertain`.
