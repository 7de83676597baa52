# Leaving a host by payments

## The problem

A hosted wallet's seed derives from the host's key and the wallet's ID. An export handed that seed to the user, who then held coins, later ones too,
that the host could still spend (`host-keeps-exported-seed`). The export also closed the account as a side effect, which needed a table of
passphrase digests and had five cases of its own.

## Options

| Option | Result |
|---|---|
| Random seeds that the host deletes after the export | Rejected. Its backups keep them, and a host's one backup would no longer last for life. |
| Move the coins to a new seed while restoring the export | Rejected. They would have no backup, and a trial restore would drain the account. |
| One `payout` call that returns every payment | Rejected. It would need its own rules for repeats, sizes, gaps, cancels and killed commands. |
| Let the administrator's token use a closed account's ordinary routes | Rejected. An application that serves all users with that token relies on their 410. |
| A second handle for the closed account, with its own route prefix and flag | Chosen. Every rule of `send` applies unchanged, and the account's token and earlier handles stay refused. |

## What the handle must know

- An earlier release may have exported the account, and its user may have spent the coins. The first send therefore checks them all.
  A spend that it finds begins a gap only in that account: spreading it would hold back every coin of the host.
- A closed account takes no part in the host's gaps, so it gets the latest one when the handle is asked for. A wallet that is newer than that gap
  stores its ID at the closure, or it would seem to have missed it.
- If the user of an old export has not moved its coins, the host can still pay them out. Only moving them to a new wallet ends that, as the manual said then.
