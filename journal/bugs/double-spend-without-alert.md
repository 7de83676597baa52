# A double spend beyond the rollback bound raised no alert

Case: `double-spend-without-alert`. An independent tester, a model, found it at 23ae138.

## How it showed

Nineteen servers started from snapshots while the 6 holders of a payment were down. A rival saved the payment and rotated the coins. When the holders returned, nothing was logged.

## Cause

The alert compared records. A holder that finds a later generation cannot tell the rival's transfer from one by its own payee.

## Fix

The alert now also compares sums of generations, which count transfers. A catch-up stores a **ceiling**: its sum, with each fenced coin one generation above the highest report, and [some votes](false-rollback-alert.md) counted as records.
Within the bound, no server can have had a higher sum before it learned of that incarnation. Each server notes its own sum when it first merges a peer's ID,
and raises the alert when two peers' heartbeats show a ceiling below that.

| Rejected by reasoning | Objection |
|---|---|
| Compare the peers' horizons with the own last stamp | A lone vote before a power loss would raise a false alert. |
| Store each peer's log position, and count rollbacks | Needs a frequent write, and 7 restores in turn are within the bound. |

## Limits and cost

The alert names no coin, and the double spend itself stays beyond the promises. It is missed if the returning server lacks more transfers than the rollback lost,
or restarts between learning of the ID and that peer's heartbeat, or if the peers have recovered again after further transfers.

A heartbeat and the stored lineage each have one more field, which 23ae138 ignores.

## Tests

`TestDoubleSpendIsReportedAfterTheCoinHasMovedOn` fails without the check. Every simulated schedule within the bound and without a faulty server requires that no alert is raised;
`unreliable_reports_clear_fence` fails if fenced coins get no allowance.
