# resume-omits-upgraded-receive

An independent tester, a model, let a daemon finish a pending `receive` of 3ef1663. `resume` reported no coin, and 23ae138 then called the history corrupt.

**Cause.** [The added digest](upgrade-hides-pending-receive.md) made it look like a call of the Go package, which `resume` left to its repeat. That release did not store whether a command had started a transfer.

**Fix.** A resume with a delivery, as the command has, also reports every finished, unreported transfer of a call without one.

**Rejected.** Marking those transfers for `resume` when the wallet opens. It was built, but the history would no longer report them to a Go program, whose repeat would then report them a second time.

**Cost.** `wallet resume` on a Go program's wallet takes the reports of its finished calls without a key, as it already did for the pending ones.

**Test.** `TestResumeReportsAPendingReceiveOfVersion2ThatADaemonFinished`.
