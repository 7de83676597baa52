# The mint key signed two owners for one ID

Cases: `stale-mint-counter-in-gap`, `linked-mint-counter-goes-stale`. Found by independent testers, which are models.

**Symptom.** A counter that went back into a gap, as an old copy or by one flipped bit, made the key sign 7 existing coins again.
Mints through symbolic links each made a counter of their own.

**Cause.** A reservation asked the fleet about its first ID only, trusted one number, and locked and replaced the link instead of the counter.

**Fix.** It asks about every ID. The counter's path is resolved before it is locked, and hard links are refused. The new field
`min_next_id` repeats `next_id`, and a lower `next_id` is refused. Taking the higher of the two came first, and hid the damage. A checksum was the first idea, but the runbook tells the issuer to raise `next_id` by hand.

**Not fixable.** An intact old copy, while no server has a record or [a vote](mint-retry-accepts-stale-counter.md) of the later reservation, equals the history without that mint. The servers still accept one owner.

**Cost.** A mint first checks all its IDs on the servers. The file keeps version 1, and earlier releases ignore the field.

**Tests.** `TestMintRefusesAnEarlierCounterThatPointsIntoAGap`, `TestLoweredNextIDFreesNoReservedID`, `TestMintsThroughLinksShareOneCounterAndLock`.

**A suspicion that did not hold.** A cancelled `Mint` seemed able to free its reservation before its operation was stored. It syncs first.
Of 900 mints in three goroutines with random cancellation, 123 were cancelled after they had stored their operation, and no ID was in two operations.
