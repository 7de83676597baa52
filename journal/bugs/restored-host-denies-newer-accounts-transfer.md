# A restored host denied a transfer that had paid

Case: `restored-host-denies-newer-accounts-transfer`. A tester, which is a model, found it. v0.5.0 has it too.

**Symptom.** The payer was newer than the backup, or was closed after it. The repeat of its transfer or send answered `not_found` or `account_closed`, which say that nothing has moved.

**Cause.** Only an open wallet checked a key against its gap. The lookup of a missing or closed one refused first.

**Fix.** `WalletForRepeat`, which every keyed request of the daemon and the commands uses, answers `outcome_unknown` while the host's gap or the closed account's own is open. A key with the current restore ID still gets the refusal.

**Cost.** During a gap, a keyed request without a restore ID to a mistyped account answers `outcome_unknown`, whose message names the missing account. A request to an open account does no more work.

**Rejected.** Waiting for the closed account's copy of the host's gap to be acknowledged: the host's acknowledgement skips that copy, so the answer would never become final.

**Test.** `TestOpenGapDeniesNoKeyOfAMissingOrClosedAccount`.
