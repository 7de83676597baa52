# A closure reopened the host's old gap

Case: `closure-reopens-old-host-gap`. A tester, which is a model, found it. v0.5.0 has it too.

**Symptom.** An account had got a gap of its own from `recover`. Its closure replaced that by the host's older, acknowledged gap, so its coins became restored and its payout answered `outcome_unknown`.

**Cause.** Every load of a closed account took another restore ID than the host's for a missed gap. Random IDs have no order.

**Fix.** That comparison is gone. A gap begins in the closed accounts together with the open ones, also in one that is closed meanwhile.
v0.5.0 skipped them only for an unexplained transfer, so the first opening completes such a gap, and records `includes_closed_accounts` in `wallet.rollback`. v0.5.0 ignores that field.

**Cost.** That opening loads the closed accounts that lack the gap. It also begins it in one with a newer gap of its own, as v0.5.0 did at each payout.

**Rejected.** Giving the account the host's ID at its closure: that covers no replacement after the closure, and makes the host's older ID valid again for keys.

**Tests.** `TestClosedAccountKeepsAGapThatIsNewerThanTheHosts` and `TestOpeningGivesClosedAccountsTheGapOfAnEarlierReleaseOnce`. No test forces a closure during the spread of a gap.
