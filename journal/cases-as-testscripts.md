# Shell cases as `testscript` files

## Problem

`test/cases/run` needs root for its namespaces, so `go test ./...` ran none of the cases, although many only run commands against a fleet.
Many cases also accepted several outcomes ("refuses, or finds the coins"), because they were written before their fix.

## Options

| Option | Why, or why not |
|---|---|
| More files in `internal/cli/walletcmd/testdata`, like the first 21 | That package starts one fleet for each core at once, and its test binary lacks the real `main`, with its signal handling. A server's case does not belong there. |
| **A package `test/scripts`** | It builds the real binary, and runs one fleet for each 4 cores, as the cases do. Both packages share their commands through `testenv/fleetscript`. |
| Also the cases of upgrades, of 25 host addresses, of terminals and of Go clients | An earlier release chooses its own ports, which needs a network namespace. The others would be shell, Python or Go inside a `txtar` file. |

63 cases were converted. One after another on two cores, the first 51 took 322 s, and the 12 that damage files 42 s.
A script requires the one outcome that the product has today, and its exact exit code. A case's `CONTROL=1` variant is gone, as CI ran it only for open bugs.
Cases that depend on a kill's timing, or on a timeout of 500 ms that must suffice, stay in shell, where they have cores of their own.

## Can they fail?

The fix was removed from a copy of the tree. Each script then failed at the assertion that it exists for.

| Removed | Failed |
|---|---|
| Trimming a passphrase's line end | `passphrase-variable-keeps-line-end` |
| The refusal of an unknown key in a gap | `restored-wallet-repeats-keyed-send`, `older-wallet-directory-pays-twice` |
| The refusal to send restored coins | `send-during-restore-voids-payment`, `older-directory-hides-coins` |
| The refusal of a lost key | `second-restore-frees-refused-keys`, `destroyed-operation-frees-key`, `restored-key-is-freed-by-damage`, `recover-of-unnamed-wallet-frees-keys`, `unnamed-replacement-revives-older-wallet` |
| The comparison with `log-end` | `restore-accepts-log-cut-between-batches` |
| Both rules by which a copy leaves a receive to its original | `copy-while-pending-saves-twice` |
| Both ways in which a trust mark ends | `snapshot-keeps-trust-mark`, `copied-data-keeps-trust-mark` |
| The locks on the directory and on `wallet.db` | `deleted-wallet-lock-loses-payment` |

In the last three rows, removing only one of the two failed neither the script nor its shell case; `copied-data-keeps-trust-mark` ran only without both.
`restore-accepts-truncated-snapshot` passes without the comparison with `log-end`; [a second guard](scripts-check.md#the-truncated-snapshot) refuses its log.

## What the conversion found

The three `restore-accepts-*` cases chose their file with `ls log-* | tail -n 1`. Since `log-end` exists, that was this record and not the log.
The shell case of the cut between batches therefore passed without the comparison. The scripts truncate the log.
