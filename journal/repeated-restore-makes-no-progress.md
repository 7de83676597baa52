# repeated-restore-makes-no-progress

An independent tester, a model, gave each attempt of a restore a third of the time of a whole one. No repeat finished, although the error said that a repeat continues it.

**Cause.** Each attempt reads all coin IDs, since [a stored position hid coins](resumed-restore-misses-later-coins.md), and had a fixed timeout. The default of 5 minutes made a slow search impossible for `restore`, `resume` and `serve` alike.

**Fix.** The timeout of a scan restarts whenever it covers more IDs, so without a deadline a scan that advances always finishes. The error now asks for no timeout or a sufficient one.

**Open: a deadline shorter than one scan.** Suppose an attempt succeeds without asking about some ID. Before that attempt began, the old wallet may have saved a coin with that ID. The attempt sees the same replies
and the same directory either way, so it would succeed without the coin. Each successful attempt must therefore cover every ID, which this deadline forbids. The script still fails. Considered:

- Trusting a recent position only shortens the window in which a coin is missed.
- Running past `--timeout` breaks callers that rely on it.
- A change counter for each range on the servers would pass the script, whose fleet is idle. In a fleet in use every range changes.
- An index of labels by time of change would work, but needs a new request and memory for every coin on every server.

**Cost.** A restore without a deadline may take longer than 5 minutes.

**Test.** `TestScanThatAdvancesOutlastsItsTimeout`, in simulated time.
