# Five operator signals, tried again

Earlier work had recorded these as possibly misleading. An engineer, a model, ran each.

| Signal | Result |
|---|---|
| A hung disk shows only at its next write. | [Fixed earlier](bugs/hung-disk-signals.md); `idle-hung-disk-looks-healthy` passes. |
| `fleet assemble` does not sync its directory. | Fixed earlier; `assemble-omits-directory-sync` passes. |
| Load hides a returned server's small deficit. | Real, and fixed below. |
| `fleet down` trusts the process ID of an earlier release's server. | Real, and fixed below. |
| A lost `--plain-servers` machine gives `FAILED`. | It does, with every coin unhealed on that server and none lost. Kept: the coordinator cannot tell that machine from a server that the outside faults hung for good, which is what such a run must find. `TestAuditNeverSkipsAPlainServer` and the checker's case "24 servers" pin it. A test on real processes passed too, but took 95 s and was not kept. |

## The hidden deficit

**Symptom.** Server 7 missed 3 transfers and returned while another wallet rotated 50 coins in a loop. With equal latencies, 12 of 12 runs of `fleet status` were right.
With its status replies delayed by 300 ms, 6 of 8 exited 0 with no fractured coin and complete totals.

**Cause.** The comparison is of sums. A server that answers later has counted more of the new transfers, which made up for the missed ones.

**Fix.** For 15 s after its return, a server is also behind unless its own counts have stood still for a second. The same set-up is then right in 8 of 8 runs.

**Cost.** In those 15 s, `fleet status` takes a second longer, and under steady load waits until they end; the totals are marked as lower bounds meanwhile.

**Limit.** After the 15 s, a deficit below [one or two seconds of traffic](bugs/behind-server-reported-complete.md) stays hidden. A small one is normally learnt within 3 s.

**Test.** `TestNewTransfersDoNotHideTheDeficitOfAReturnedServer`.

## The process ID

**Symptom.** With the empty process file of a 3ef1663 server in a container, `fleet down` signalled the process that had its ID outside.

**Fix.** Such an ID counts only if `/proc` shows that the process has that file open.

**Test.** `TestProcessIDFromAContainerGetsNoSignal`, which empties the file of a current server.
