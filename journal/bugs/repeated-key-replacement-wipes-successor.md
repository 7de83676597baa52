# Three traps in the runbook

An independent tester, a model, found these while it followed the procedures.

| Trap | Cause | Fix | Test |
|---|---|---|---|
| Repeating "A server key has leaked" after its successor had started deleted that successor's data and snapshots. | The `rm` had no condition. | It runs only while the old identity is installed. | `testLeakedServerKey` of `TestRunbook` |
| `server init --host '[::1]'` failed, although other procedures need `$host` in brackets. | The address got a second pair. | `fleet.BuildAddresses` accepts both forms. | `TestHostMayHaveIPv6Brackets` |
| "Put discarded data back" could replace intact data by the copy from an earlier restore. This was only read. | The condition was that any copy exists. | It must be from the present recovery. | None: the operator decides. |

None costs anything.
