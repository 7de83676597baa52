# One meaning for each of four terms

## Problem

"Report" had six meanings in the code, `Host` and "admission" three each, and "keyless" three. Released public names, metrics and stored formats had to stay.

## Decision

Earlier entries of this journal use the old names.

| Term | It keeps | Other meaning | Now |
|---|---|---|---|
| Report | A server's statement on one coin | What a process says about itself (`monitor.Report`, `FleetReport`) | `monitor.Status`, `FleetStatus` |
| | | What a gateway has measured | `gateway.Summary` |
| | | What a repair or an operation returns (`repair.Report`, `ReportState`) | `repair.Result`, `ResultState` |
| Host | A process with many wallets | The clock, network and disk of a state machine (`server.Host`, `client.Host`) | `Driver` |
| Admission | A server's permission to send ballots | A process's limit on its unfinished payments (`client/admission`) | `client/capacity` |
| | | The check of a peer's incarnations | `membership.entryFilter` |
| Keyless | Without a key coin | Without an idempotency key, or without a key file | Those words |

The verbs "to report" and "to admit" keep their ordinary meaning, as in `MarkReported`, and so does the host of a network address.

## Rejected

The released `CheckReport`, `RepairReport`, `RestoreReport` and the benchmark's `--report` remain exceptions. Only renaming the protocol's term instead would leave none.
That term is in over 1,000 lines of the voting rules, recovery and their checkers, and the best replacement, "statement", already names a part of a ticket.
