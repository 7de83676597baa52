# One high coin ID starved concurrent restores

Case: `high-coin-id-starves-restores`. An independent tester, a model, found it.

**Symptom.** In a fleet of 25 coins, one with an ID near 2^32, eight restores at once ran into their timeout of 5 minutes.

**Cause.** A server derived the labels of every ID below its highest coin, and charged each to its scan budget of 32 million IDs a second.

**Fix.** A scan skips blocks that were never written, and is not charged for them. The case now takes 14 s with its setup.

**Left.** A restored host still asks for each range of 65,536 IDs. On four shared cores it covered 262 million empty IDs in 30 s, which makes about 8 minutes for 2^32.

**Test.** `TestScanSkipsBlocksThatWereNeverWritten`.
