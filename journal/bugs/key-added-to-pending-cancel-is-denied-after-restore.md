# An added key did not report its cancel or its change

A tester, which is a model, found both.

| Symptom | Cause | Fix |
|---|---|---|
| A restored wallet answered `already_received` to a key that a pending `cancel` had got, and `saved` to one that was released. | Only a `receive` got new memos with its key. | A `cancel` gets them too. |
| `resume` finished a `receive --amount` without a key. A repeat that added one exited with 11, without the change. | A key took over no finished `receive` that a resume had seen, although a resume does not report this kind. | It takes that over until a repeat has returned the result. |

**Cost.** The repeat of such a `receive` without a key syncs once more, so that no key reports the payment a second time after a kill.
As for a `receive`, a restored wallet still denies an added key if the earlier ballots have won.

**Tests.** `TestRestoredWalletKnowsTheKeyThatAPendingCancelHasGot`, `TestOneCopyReportsAPendingCancelWhoseKeyWasReleased` and `TestAddedKeyReportsTheReceiveThatAResumeHasSettled`.
