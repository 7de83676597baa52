# Damage cost a wallet its whole history, and could block its recovery

Cases: `damaged-wallet-loses-keys`, `damaged-branch-blocks-recover`. Found by independent testers, which are models.

**Symptom.** After one flipped bit in the ledger, `backup` succeeded without the history, `recover` discarded 100 intact sends, and a key paid again.
After one in the last branch page, `recover` and every new wallet failed.

**Cause.** A replacement read nothing from the old partition, and its keys sorted into the damaged branch.

**Fix.** Every row is sealed with its key, so it needs no page checksum to be trusted. `Transaction.Salvage` decodes damaged pages slot by slot and follows
what links remain; the authentic rows become the replacement, in one commit and before any call can reach it. Lost ledger entries are derived from the history,
above all the marks of sent coins, and the restore checks the result on the servers. One operation without coins makes the balance changes add up.
A transfer that has lost intents loses those coins and its key, so that its repeat can run; a mint keeps its key, and calls them invalid.
The first version dropped the whole operation, and a review by a model showed that a mint then ran twice. A new partition gets a branch of its own after a damaged one.

A backup that meets damage fails. Failing alone would have ended all backups of a host with one wallet whose ID is lost, so `SkipDamaged` writes the salvaged rows,
also for a single wallet that no longer opens.

**Wrong guess.** Skipping damaged leaves looked sufficient. But a small wallet is one leaf, and the last branch also holds the catalog of names.

**Not fixed.** The key of an operation whose own row is destroyed is free again. A zeroed branch loses the rows under it, since stale leaves look like
current ones. A damaged root still refuses the file.

**Cost.** A replacement holds its history in memory, and other wallets' commits wait for its commit. A host with a damaged wallet needs `recover` or the option before its next backup.

**Tests.** `TestFlippedBitCostsAReplacementAtMostOneOperation`, `TestDamagedBranchBlocksNeitherReplacementNorCreation`, `TestRecoveredWalletRepeatsItsKeyedSend`,
`TestBackupOfADamagedWalletKeepsItsKeys`, `TestPartitionAfterADamagedBranchSurvivesThatBranchsReturn`.
