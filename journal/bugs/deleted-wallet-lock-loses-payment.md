# A deleted lock file admitted a second writer

Cases: `deleted-wallet-lock-loses-payment`, `deleted-counter-lock-signs-two-owners`. Found by an independent tester, a model.

**Symptom.** After `rm wallet.lock` under a daemon, a command wrote `wallet.db` too, and the daemon's next commit erased a confirmed
payment and its key. With the counter's lock file, two mints signed the same IDs. The server's `lock` and `signed.lock` had the same flaw.

**Cause.** The lock was on the file's inode, and the second process created another inode under that name.

**Fix.** `vfs.OS.Lock` also locks the name: one byte of the directory, at the checksum of the name, with an open file description lock.
A directory cannot be removed while it holds the data. The file is still locked, which excludes earlier releases.
A database is locked too, because two directories can link to one `wallet.db`; not on Windows, whose locks block reads.

**Rejected.** `flock` on the directory is one lock for all names: a mint key kept in a wallet's directory, or `signed.lock` in a data directory, would
wait for itself. Classic `fcntl` locks end when any descriptor of the directory is closed, which every directory sync does.

**Cost.** One descriptor and three system calls for each lock. Directory locks are local to a machine, so on a network file system
other machines are excluded by the file alone, as is an earlier release. Windows refuses to delete the open file. The macOS code compiles and was not run.

**Tests.** `TestLockOutlastsItsFile`, `TestLinkedDatabaseHasOneWriter`; `TestLockAndFileLockExcludeEachOther` for earlier releases.
