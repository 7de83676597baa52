# A damaged payee kept an empty account from closing

A model found it by reading. No release has it.

**Symptom.** An empty account that had ever paid a now damaged one, with unclaimed payments, got `account_not_empty`.

**Cause.** [A closure asks each payee](closed-account-coins-stay-fractured.md) whether it owes change, and counted a damaged one as owing.

**Fix.** For a damaged payee, the payer's own history decides: the closure is refused only if the amounts that came back differ from the change that was due. The closure already read that history.

**Limits.** An earlier refund makes those sums differ, so that closure waits for the payee's replacement or needs `allow_coins`. The refund of an exact payment, of which a copy has spent a coin, does not show in them. It reaches the closed account.

**Test.** `TestDamagedPayeeBlocksOnlyTheClosureOfAPayerThatAwaitsChange`.
