# upgrade-hides-pending-receive, revert-calls-finished-receive-corrupt

An independent tester, a model, found two ways in which a `receive` that a daemon had finished stayed [unreported](../reported-outcomes.md).

**It began under 3ef1663.** The repeat exited with 11, and no call said `saved`. That release stored no request digest without a key, so the repeat did not find the operation.
Opening a wallet now computes the digest from the intents' spend tokens. If some coins were already decided, their tokens are gone, and `resume` reports the operation instead.
Matching a repeat by its versions was rejected: they are public, so a forged payment could collect the report.

**It had exited with 3, and the user then ran `resume`,** as its message says. That printed 0 coins, and 23ae138 called the remaining report state corrupt.
A command that prints a pending result now marks the operation for `resume`, which thus answers the same whether or not a daemon came first. The repeat of the command still reports it if it comes before `resume`.
A call of the Go package has no such mark, and the history reports it, so the way back names `history` too.

**Cost.** One sync for a pending result of a command. One read at the opening of a wallet with a pending transfer.

**Tests.** `TestPendingReceiveOfVersion2IsReportedOnce` and `TestResumeReportsWhatADeliveryLeftPending`.
