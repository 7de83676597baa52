# A snapshot revived replaced tokens, and those of closed accounts

Models found it, by reading and in `noticed-rollback-reopens-closed-account`. A host's volume returned to a snapshot. The host began a gap, but accepted the tokens of that time.

**Cause.** Only `wallet.db` had a [witness](traceless-rollback-pays-twice.md), and the snapshot reverted `tokens.db` together with its commit log.

**Fix.** `tokens.db` has a witness too. If that is ahead of the commit log, nothing says which tokens were replaced, so all are deleted. Closures stay. A snapshot after which `tokens.db` did not change revokes nothing.

**Cost.** One unsynced write for each change of a token. After a snapshot that lacks any such change, even a new account, the operator issues all tokens again.

**What remains.** The account itself is open until the operator repeats its closure. The `*.token` files have no witness. A lost witness, or a copy with a new inode, shows nothing.

**Test.** `TestSnapshotRevivesNoToken`.
