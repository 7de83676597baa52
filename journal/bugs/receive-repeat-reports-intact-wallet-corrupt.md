# A repeated receive called an intact wallet corrupt

Case: `receive-repeat-reports-intact-wallet-corrupt`. A tester, which is a model, met it once in 5,807 concurrent receives.

**Cause.** A commit is readable before it has returned, and the store hid only its new operations. A reader could thus see a settled receive, and miss the send to which that refers.

**Fix.** A read by ID that finds such an operation waits for the end of its commit. That also covers `Payment` with a `repayment_id` from the history. No other read waits.

**Test.** `TestOperationIsFoundOnceAnotherRefersToIt`.
