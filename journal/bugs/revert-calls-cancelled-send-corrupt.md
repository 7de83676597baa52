# A cancelled, undelivered send blocked the way back to 23ae138

Case: `revert-calls-cancelled-send-corrupt`. A tester, which is a model, found it.

**Symptom.** A `send` could not write its payment, and its user cancelled it. After the changelog's steps for going back, 23ae138 called the wallet corrupt.

**Cause.** That release refuses an unreported operation, and only the same command line or `resend` ended a send.

**Fix.** `resume` ends a send whose coins were all taken back. Its repeat makes a new payment with or without that mark.
A claimed or partly cancelled send must keep the mark, or its rerun would pay again, so the changelog's step names `resend` for those.

**Cost.** One more read of the unreported operations in each `resume`.

**Tests.** `TestResumeEndsOnlyAWhollyCancelledUndeliveredSend`, and the script.
