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
