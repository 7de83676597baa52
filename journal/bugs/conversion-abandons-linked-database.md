# conversion-abandons-linked-database

An independent tester, a model, linked a version 2 `wallet.db` from a persistent volume into a temporary directory. After the upgrade, coins vanished and a key paid again at the next start.

**Cause.** The conversion renamed the link and put the new database in its place, so the target stayed as it was.

**Fix.** The target is replaced atomically, under a lock beside it, and `wallet.db.v2` is a copy. Two renames, as for a regular file, would leave the link dangling after a crash.

A linked `wallet.log` has no target that could become `wallet.db`, so its conversion is refused, with advice (`conversion-abandons-linked-log`, `TestLinkedVersion1LogIsNotConverted`). A tester, a model, had shown a key paying twice there.

**Cost.** The conversion of a linked file needs a writable target directory, and holds the original in memory once.

**Test.** `TestConversionReplacesTheTargetOfALink`.
