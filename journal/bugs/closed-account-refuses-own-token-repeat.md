# closed-account-refuses-own-token-repeat, closed-account-repeat-never-ends, failed-export-calls-open-account-closed

An independent tester, a model, found three faults in [the fix of a closure that hid received coins](closed-account-hides-received-coins.md). The last two were new with it.

| How it showed | Cause | Fix |
|---|---|---|
| With the wallet's own token, the repeat of a finished `receive` got 410. | The token check refused a closed account before the route could find the key. Only the administrator's token had been tried. | A valid token passes if the host has the account closed too, since that wallet refuses everything else itself. |
| The repeat of a transfer that was pending at the closure got 503 for ever. | Nothing drives a closed account, and its pending result read as `no_quorum`. | It gets 410 with the result, and the advice to resume the export. |
| After an export failed for lack of a quorum, one under another passphrase got 410 from an open account. | The first passphrase stayed reserved. | A failed closure frees it. While one is running, another gets `busy`. |

They cost nothing. The tests are `TestClosedAccountGivesARepeatAFinalAnswerWithItsResult` and `TestFailedExportLeavesTheAccountOpenForAnother`.
