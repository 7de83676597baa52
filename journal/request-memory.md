# Bounding the memory of large requests

## Problem

The daemon limited each body to 64 MiB, but not their number. A payment of 100,000 coins has 54 MB of text, and is copied
as JSON, as text, as bytes and as offers.

## Options

`benchmarks/http_api/measure_memory.py`, three alternating runs each, at a load average of 70 to 230:

| Design | Peak resident MB | Time until the last of 12 answers |
|---|---|---|
| No limit (5d13407) | 3,173, 3,869, 4,194 | 10.0 to 12.1 s |
| A queue for 128 MiB of large bodies and returned payments | 877, 884, 800 | 17.3 to 18.5 s |

The two builds differ in more than the queue, so the times show its cost only roughly. These were reasoned, not built:

- A limit on the number of requests makes small payments wait behind large ones.
- Refusing at once makes every client upload 54 MB again.
- A budget of one largest body lets one receive that waits for a quorum stop all other large requests.

The first 64 KiB of a body are read before the queue, because a chunked body of unknown length would otherwise count as
64 MiB even when it holds one coin.

## Tenants and memory limits

Two stalled uploads of one hosted wallet held the whole queue, and a limit of 256 MiB killed a daemon that received 100,000 coins.
A tenant now waits in a queue of its own for half of the budget, which is a quarter of the memory limit. Spooling uploads to disk
would free the queue from slow clients, but would store spend tokens in the clear. Two stalled tenants can still fill it for 10 s.

Largest live heap in MB for 100,000 coins, with `GOGC=15`, one run each:

| Request | Before | After | Change |
|---|---|---|---|
| Receive, as text | 243 | 143 | Offers share the payment's memory, and a compaction holds one row at a time; measured together. |
| Send | 171 | 106 | The response bypasses encoding/json. |
| Preview, as JSON | 168 | 207 | The payment is parsed inside the JSON decoder, whose buffer is then still live: a wrong guess. Decoding later dropped a copy of 54 MB. |
| Rotate; check | 76; 37 | 79; 37 | None. They now reserve memory too. |

While one tenant ran 200 concurrent checks of 20,000 coins, the daemon reached 1,035 MB and answered none in 8 s; now it
reaches 369 MB and answers 10. Another tenant's median rotation took 28 ms before and 45 ms now, against 21 to 25 ms when
quiet, so the checks had cost memory and not latency, and no scheduler was built.

The goroutines that grew in a soak were bounded: two for each server's TCP connection, of which one outlived it (15, then 65,
then 40 when idle).
