# second-conversion-skips-backfill

An independent tester, a model, opened a wallet of 3ef1663 without a commit, went back, paid under a key, and upgraded again. After damage to that row the key paid again.

**Cause.** Every conversion has file ID 0 and commit count 1, so the first one's log header counted as complete for the second, and [no backfill](restored-key-is-freed-by-damage.md) ran.

**Fix.** A header with those values never counts as complete.

**Cost.** Each open of a converted database reads the whole history, until its first commit.

**Test.** `TestEveryConversionGetsABackfill`.
