# linked-mint-key-starts-second-counter

An independent tester, a model, minted with a new key through a symbolic link and under its real name. The key signed two owners for the same IDs.

**Cause.** The target's counter applied only if it existed, so the first mint through the link created a second one.

**Fix.** The first counter is created beside the target. Only where no lock file can be created there, as on a read-only mount, does it go beside the link.

**Not fixed.** Two links to a key in a read-only directory have two counters, unless the counter is linked too.

**Cost.** None.

**Test.** `TestFirstReservationThroughALinkCreatesTheCounterBesideItsTarget`.
