# recreated-token-store-reopens-account

An independent tester, a model, closed an account, removed a damaged `tokens.db`, served the host, and later restored an earlier backup with the new `tokens.db`. The account was open again.

**Cause.** At its start the daemon recorded only those closed accounts that had a token, and a closed account cannot get one.

**Fix.** It records every closed account of the host, from the new `Host.ListClosedAccounts`.

**Cost.** None.

**Test.** `TestRecreatedTokenStoreLearnsTheClosedAccounts`.
