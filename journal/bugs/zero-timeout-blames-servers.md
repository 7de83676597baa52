# A used-up timeout was reported as 0 answers

A tester, which is a model, noted it as a lead.

**Symptom.** With one server down, a `mint` with a short timeout said "the timeout of 0s ended when 0 of 25 servers had answered", although 24 had answered its check of the IDs.

**Cause.** That check took the whole timeout, and the transfer's diagnosis counts only its own answers.

**Fix.** A step that starts without time says so. This changes only the message: such a `mint` is still pending, and its rerun finishes it. `restore` shares the diagnosis, but was not run.

**Test.** `TestErrorNamesATimeoutThatEndedBeforeTheTransfer`.
