# linked-mint-key-starts-second-counter

An independent tester, a model, minted with a new key through a symbolic link and under its real name. The key signed two owners for the same IDs.

**Cause.** The target's counter applied only if it existed, so the first mint through the link created a second one.

**Fix.** The first counter is created beside the target. Where that is impossible, [the mint is refused](unwritable-key-directory-has-two-counters.md).

**Test.** `TestFirstReservationThroughALinkCreatesTheCounterBesideItsTarget`.
