# A rollback alert within the bound

A model found this in its [review of the fenced vote](../fenced-vote-review.md). The alert on [sums of generations](double-spend-without-alert.md) is newer than 23ae138, so no release has the bug.

**How it showed.** A payment has 13 votes, and one voter holds its record. Six voters roll back, and the other six reboot. The holder logged "rollback bound exceeded", whether it ran throughout or returned later.

**Cause.** A rebooted voter sees 18 clean peers, so it clears its fence and keeps its vote. Its ceiling allowed for a later record only on fenced coins.
But a clean quorum rules out only a certificate that needs a forgotten vote, and this voter has forgotten none.

**Fix.** An unfenced coin with a vote adds one generation to the ceiling if a peer's report is missing, or shows a newer record. A first fix had only the missing report.

**Cost.** Each such vote hides one lost transfer from the alert, as each fenced coin does. No voting rule, format or message changes.

**Tests.** The traces `lone_holder_raises_false_alert` and `absent_holder_raises_false_alert` fail without the fix.

**Removed with the [locks](../voting-with-locks.md).** Thirteen votes no longer make a record, and a fence clears only if any tag is permitted, which rules out every record
of that generation. A catch-up still keeps such votes, but they cannot raise the sum, so counting them only hid lost transfers from the alert. Both traces pass without the fix.
