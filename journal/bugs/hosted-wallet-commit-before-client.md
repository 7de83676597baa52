# A host crashed while it created a wallet

A model that ran the wallet's tests on overloaded cores saw a nil dereference twice; the stack that was kept is from `TestRunningHostHealsAllWalletsOnSharedSockets`. No release has the fault.

**Cause.** The salvage of damaged wallets had moved `Store.Create` before `newWallet`. If that commit ended while the wallet had its commit callback and not yet its client, the callback read a balance from nil.

**Fix.** The wallet is built first, then its creation is queued, and then it is registered and started. No cost.

**Test.** `TestCreationIsNotQueuedBeforeItsWalletIsBuilt` stops `newWallet` with a panic and requires that nothing was stored. With the old order it crashes in the same callback. Load did not show the fault: 1,280 concurrent creations under the race detector passed without the fix, so that test was not kept. With a temporary 30 ms delay in `newWallet`, the host tests crashed without the fix and passed with it.
The first guesses, the repeated ballots and the transport, were wrong.

**Since.** A [host that loads on demand](../host-accounts.md) builds a wallet only after its creation is durable, so that order is gone. `TestConcurrentCreationAndLookupsGetOneWallet` replaces the test.
