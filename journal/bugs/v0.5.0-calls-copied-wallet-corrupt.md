# v0.5.0 called a copy with a killed command corrupt

Models found it, by reading and in `v0.5.0-calls-copied-wallet-corrupt`.

**Cause.** [An earlier fix](moved-directory-repeats-killed-command.md) stored the result state 4 under the same format version. v0.5.0 takes a state above 3 for damage, in a file, a backup and PostgreSQL.

**Fix.** That state is stored as the state byte 0, which no release has written. v0.5.0 reads it as reported, as it makes such an operation in a copy, and ignores the index rows that no longer match.
A higher format version would have closed the way back for every wallet, for a state that few have.

**Cost.** None. If v0.5.0 rewrites the operation, it stays reported.

**Tests.** `TestEveryResultStateHasAByteThatTheLastReleaseReads`, and the case, with the binary of v0.5.0.
