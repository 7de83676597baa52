# repeated-restore-makes-no-progress

An independent tester, a model, gave each attempt of a restore a third of the time of a whole one. No repeat finished, although the error said that a repeat continues it.

**Cause.** Each attempt reads all coin IDs, since [a stored position hid coins](resumed-restore-misses-later-coins.md), and had a fixed timeout. The default of 5 minutes made a slow search impossible for `restore`, `resume` and `serve` alike.

**Fix.** The timeout of a scan restarts whenever it covers more IDs, so without a deadline a scan that advances always finishes. The error now asks for no timeout or a sufficient one.

**A deadline shorter than one scan.** Suppose an attempt succeeds without asking about some ID. Before that attempt began, the old wallet may have saved a coin with that ID. The attempt sees the same replies
and the same directory either way, so it would succeed without the coin. Each successful attempt must therefore cover every ID, which this deadline forbids. Considered:

- Trusting a recent position only shortens the window in which a coin is missed.
- A change counter for each range on the servers would pass the script, whose fleet is idle. In a fleet in use every range changes.
- An index of labels by time of change would work, but needs a new request and memory for every coin on every server.

**Second fix.** The command line therefore sets no deadline: `--timeout` restarts as the default does, through `wallet.WithSearchTimeout`. The script's first attempt now finishes.
That was rejected at first, because a caller may rely on the whole time. Such a caller could never finish, and can kill the command instead. A Go context's deadline stays a deadline.

**Cost.** A restore without a deadline may take longer than 5 minutes.

**Test.** `TestScanThatAdvancesOutlastsItsTimeout`, in simulated time.
