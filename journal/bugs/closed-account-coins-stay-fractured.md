# A host forgot the money of its closed accounts

Cases: `closed-account-coins-stay-fractured`, `closed-account-claim-has-no-event`, `closed-account-with-pending-receive-spins`, `host-balance-omits-closed-account`, `account-closes-as-empty-before-its-change`. Testers, which are models, found them.

**Symptoms.** A closed account's coins were not repaired, their claims had no event, and the host's balance omitted them. Its pending receive kept a core busy. A late `confirm-move` left its gap open. An account that awaited change closed as empty.

**Cause.** All background work skipped closed accounts. Only a request of the administrator created the wallet that pays one out. That wallet was a client of its own, with its own polls and delivery loop, and was never evicted.

**Fix.** That wallet is now an account like any other, and `loadWalletInService` returns it for a closed one. The host's repairs, claim checks, pending transfers, searches, gaps and totals include it, and it is evicted when idle. The separate loop and list are gone.

Two things stay separate. The host's rotation and acknowledgement skip closed accounts, because the administrator decides each payout. An unexplained transfer of a closed account begins no gap in the host, because its user may have an earlier release's export.

**Change that is due.** Only the payee stores it. A closure reads the account's history for its payees, and asks those with unfinished or sent coins. With `allow_coins` it finishes those transfers first, and otherwise answers `account_not_empty`. Under the lock that closes the account, it checks that no send was stored meanwhile.

**Rejected.** Creating each closed account's own client at every start would keep all of them in memory, each with a subscription.

**Cost.** A closure reads the account's history once. A restored host also searches for the closed accounts' coins. Coins that fractured in a closed account under v0.5.0 wait for the next audit or request.

**Tests.** `TestRunningHostRepairsWatchesAndCountsAClosedAccount`, `TestRunningHostFinishesTheReceiveOfAClosedAccount`, `TestClosureAwaitsTheChangeOfATransfer`, `TestLateConfirmationOfAMoveIncludesTheClosedAccounts`.
`TestClosedAccountStaysClosedAndPaysOutItsCoins` and `TestHostAndBackupOfEarlierReleasesOpenWhole` now expect the closed accounts in the sums. The script `closed-account-repeat-never-ends` now expects the saved coins instead of `account_closed`; `TestClosedAccountRepeatsASavedReceiveBeforeItsSettlement` covers a repeat that comes before the change is stored.
