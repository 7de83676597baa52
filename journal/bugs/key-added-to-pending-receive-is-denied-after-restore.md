# A pending receive kept its memos when its key changed

Case: `key-added-to-pending-receive-is-denied-after-restore`. A tester, which is a model, found it, and noted the reverse for `ReleaseIdempotencyKey`.

**Symptom.** The repeat of a pending `receive` added a key, and reported `saved`. A restored wallet answered that key with `already_received`. After a release, two copies could both report the payment.

**Cause.** A copy knows a key only by the memos, and those were set when the receive was stored.

**Fix.** The write that changes the key gives the intents new memos. Each keeps its earlier memo as its own, because those ballots may still win; otherwise the wallet would take its own win for a copy's, and begin a gap.
The ledger stores both as two intents, so the format is unchanged. An intent whose ballots are being sent keeps its memo, and only learns whether a restore must redraw it.

**What stays.** If the ballots without the key win, the servers' record cannot show the key. A backup from before the receive then denies it: `TestRestoredWalletDeniesAKeyThatWasAddedAfterTheBallots` is the expected failure.
Refusing the added key would break a documented use, and reporting such coins as `already_received` in the original too would lose the credit without any restore.

**Tests.** `TestRestoredWalletKnowsTheKeyThatAPendingReceiveHasGot`, `TestOneCopyReportsAPendingReceiveWhoseKeyWasReleased` and `TestAddedKeyReportsTheWinOfEarlierBallots`.
