# outage-in-mid-restore-blamed-on-disagreement

A lead from a tester, a model: a wrong diagnosis with 15 servers paused. If they were paused before the restore, all 7 runs named the outage. If they were paused a second into its scan, 3 of 6 did not.

**Symptom.** "25 of 25 servers answered, but fewer than 13 of them agreed". The exit code and the advice were right.

**Cause.** The scan gives up after about 20 s, before the probe that precedes a timeout. The diagnosis then counted every answer since the start.

**Fix.** The scan says that it gave up on an unanswered request, and the diagnosis then names the outage.

**Cost.** None.

**Tests.** `TestScanReportsAnOutageAfterItsFirstPage`, `TestErrorNamesAnOutageThatBeginsDuringASearch`.
