# A restore into an existing directory trusted whatever was there

Cases: `restore-discards-newer-backup`, `repeated-restore-ignores-passphrase`, `restore-misreports-occupied-directory`, `killed-host-restore-rerun-fails`, `json-output-has-plain-lines`. An independent tester, a model, found them.

**Cause.** To continue an interrupted run, `Restore` ignored `ErrExists` and compared only the seed. `RestoreHost` never continued.

| Symptom | Fix |
|---|---|
| Friday's backup, restored over Monday's drill, exited 0 without its keys, and a keyed send paid again. | The directory must have each wallet's last operation of the backup, and otherwise is refused. Merging was rejected: the two histories may have diverged. |
| A repeat with a passphrase left the seed in clear. | It encrypts the directory. |
| Another wallet's directory gave "wrong passphrase" or "no wallet". | Both are `ErrExists`. |
| The rerun of `restore --hosted` failed. | Wallets and hosts share one function. A host's directory must still have `host.restored`. |
| `--json` printed plain lines during a restore. | The warning is JSON, and the progress note is left out. |

**Cost.** A repeated restore reads the whole backup, and opens the directory twice.

**Tests.** `TestRestoreRefusesADirectoryWithAnOlderCopy`, `TestRepeatedRestoreAppliesItsPassphrase`, `TestRestoreIntoAnOccupiedDirectoryReturnsErrExists`, `TestRestoreHostIsRepeatableWithTheSameBackupOnly`, `unfinished_restore.txtar`.

With `--json`, a failed command first printed that warning as a second object. The load checker expects one, so the warning is now part of the error's text (`unfinished_restore.txtar`).
