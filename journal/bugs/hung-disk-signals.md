# A hung disk looked healthy, or unreachable

Found by testers, models, at 23ae138.

| Case | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `idle-hung-disk-looks-healthy` | `/readyz` stayed 200 on an idle server whose syncs blocked. | Only commits were timed. | After 10 s without a change, the server syncs one byte of `disk-probe` under the same 5 s limit. | `TestStalledDiskOfAnIdleServerIsReported` |
| `status-hangs-with-data-volume` | Every status route hung with the volume, so the wrong alert fired. | Each report called `stat` for the snapshot's age. | A report waits 250 ms for that, and then uses the previous value. One call runs at a time. | `TestHungReadGivesThePreviousValue`, and the script, which fails without the fix |

The probe first replaced its file by a rename, which a concurrent `cp -r` of the directory could trip over. It now keeps one file open.

**Cost.** An idle server syncs every 10 s.
