# An overloaded host refused receives before sends

Case: `overload-refuses-receives`. Found by a tester, a model.

**Symptom.** 1,000 clients paid 50 coins between 100 accounts. Receives got `busy` 2,008 times, and sends 1,326 times.

**Cause.** A hosted wallet with a cost above 32 in the backlog had a limit below that of sends, so new sends kept the backlog above it.

**Fix.** Up to a cost of 256, a wallet's transfers have the limit of 6,144, less the undecided ones. Sends are refused at 4,096, as before.

**Cost.** In an outage, five wallets with full shares now fill the backlog for sends, where it took eight.

**What remains.** A wallet beyond 256 is still refused before the sends, since a send does not name its payee. A receive also gets `busy` if a burst of stored sends exceeds the 2,048 between the two limits.

**Rejected.** With a limit above 4,096 for any cost, one payee could stop every account's sends (`TestHostedWalletsLeaveRoomInTheBacklog`).

**Test.** `TestHostedTransfersAreAdmittedWhileSendsAreRefused`.
