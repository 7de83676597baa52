# A reload let commits skip the replica

A tester, a model, changed the server's `synchronous_commit` from `remote_apply` to `local` under a running daemon. A send was then acknowledged while the replica was stopped, and its promotion lost that send.

**Cause.** A session kept `remote_apply` by not setting the parameter, so it followed the reload.

**Fix.** Each session sets the value, also if it equals the default. No cost. `TestReloadDoesNotLowerTheCommitLevelOfASession` fails without it.
