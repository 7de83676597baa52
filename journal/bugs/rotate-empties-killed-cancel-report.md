# rotate-empties-killed-cancel-report

An independent tester, a model, killed a `cancel` at its output and rotated the wallet's coins. The rerun reported 0 coins, or with `--coins` exited with 10.

**Cause.** [A late report omits coins that were sent again](cancel-all-reports-paid-coins-saved.md), and took every later generation for that.

**Fix.** For a held coin with a later generation, the history decides: it is omitted only if a `send` or `spent` operation after the cancel lists it.
The memo's tenure was no substitute, since it does not tell a rotate from a second cancel.

**Cost.** Such a report syncs, and reads the history after the cancel. Other reports read nothing more.

**Test.** `TestRepeatedCancelReportsCoinsThatWereOnlyRotatedSince`, which also pays a coin away and gets it back.
