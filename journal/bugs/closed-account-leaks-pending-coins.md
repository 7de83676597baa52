# closed-account-leaks-pending-coins

An independent tester, a model, closed hosted accounts while a slow disk was syncing their outcomes. The idle host then answered `busy` to every large payment.

**Cause.** [The count of pending coins](large-pending-payments-exceed-memory-limit.md) drops when an outcome is synced. A closed wallet runs no such callback, and released only the intents that a transfer still drove.

**Fix.** Each wallet counts its own part, as it does for the backlog, and releases all of it when it closes.

**Test.** `TestClosedWalletReleasesCoinsWhoseOutcomeIsNotSynced`.
