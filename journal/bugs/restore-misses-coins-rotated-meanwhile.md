# A restore missed coins that moved during its search

Cases: `restore-misses-coins-rotated-meanwhile`, `host-restore-misses-coins-moved-meanwhile`, `check-calls-rotated-coin-spent`. Independent testers, which are models, found them.

**Symptom.** `restore` exited 0 with 244 of 500 coins while the old wallet rotated them. A restored host finished with 800 of 1,000. `Check` called a coin `spent` that its own wallet had rotated twice meanwhile.

**Cause.** "This generation is spent" was taken for "the coin is gone". A check followed the seed's own successor only for a held coin, and only by one generation.

**Fix.**

- Every check of a spent version looks for a later one with the seed's root, in the replies that it already has. A saved one replaces the status. One that is neither saved nor refuted makes the coin pending.
  It adopts no version for which the wallet has an intent, since that transfer must report the credit.
- A payment between two hosted wallets changes the seed. The checks of a shared scan therefore return the labels of later owners, all wallets match them, and none finishes before that ends.
- Separate scans cannot see such a payment: the payee may scan before it and the payer after. The wallets of a restored host now share a scan from 2 wallets on, not 16. Wallets that are created later keep the old threshold.

**Limit.** A payment that the old host makes after the last check of its coin looks like one after the restore.

**Cost.** A restored host of 2 to 15 wallets downloads all labels, 7 bytes for each coin of the fleet. Its wallets finish together, and a crash before that repeats their checks. No format changes.

**Tests.** `TestRestoreFollowsACoinThatACopyRotatesAfterTheScan`, `TestRestoreWaitsForAnOwnSuccessorThatIsNotSaved`, `TestCheckFollowsACoinThatTheWalletRotatesTwiceMeanwhile`, `TestSharedScanFollowsCoinsThatTheOldHostMovesMeanwhile`, `TestRestoredHostOfTwoWalletsSharesOneScan`.
