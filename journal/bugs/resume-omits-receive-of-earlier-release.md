# resume-omits-receive-of-earlier-release

An independent tester, a model, let a daemon finish a `receive` that 23ae138 had printed as pending. `resume` reported no coin.

**Cause.** The key that this release's command gave itself was read as a killed command's, whose report belongs to its rerun.

**Fix.** If such a receive is still open, it is read as printed as pending. Whichever of `resume` and the rerun comes first reports it.

**Cost.** That includes a killed receive of 23ae138 that was still open, since its row is the same.

**Test.** `TestCommandKeysAreUnreportedOperations` has one more assertion.
