# The rerun of a killed command paid again after a move

A model found it by reading, and the docs said to finish a killed command before a move. A `send` or `mint` without a key was killed before its report, and its directory was moved. The same command line then paid or minted again, even after `confirm-move`.

**Cause.** A copy released the automatic key of every finished operation, so that it would not report what its original may have reported.

**Fix.** A copy gives such a `send` or `mint` the state `DeliveryUnknown`, which keeps the key. While the gap is open, the rerun gets `outcome_unknown`, and `resume` omits the operation. After `confirm-move` the rerun is a repeat. `acknowledge-gap` releases the key before it closes the gap, since a repeat could then hand one payment to a second payee.

**Cost.** A restored wallet refuses a new command that equals the killed one, until the acknowledgement. The result state has a new stored value, [which v0.5.0 reads](v0.5.0-calls-copied-wallet-corrupt.md).

**What remains.** A kill after the last write, `kill-after-release-repeats-mint`: only the caller knows whether its next command is a retry. Requiring keys would break existing scripts, and a key that a script draws at each run protects less than the automatic one.

**Test.** `TestRerunInACopyWaitsForTheEndOfItsGap`.
