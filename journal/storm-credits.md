# The full storm under credit windows

The goal was `storm-full` in 10 s with payments' p99 within twice its quiet value. It was missed. Wire version 1 took 24 to 35 s
([storm-target.md](storm-target.md)), and [Performance](../docs/performance.md) has the current figures.

All runs had 25 four-core VMs for servers and 28 for wallets, an MTU of 1,500 and a cold page cache. The restored server's VM was replaced once before
run b, because its host withheld 56% of its CPU time.

## Tuning runs

One run each, with the load cut to 55 s, and a log line per window every 200 ms. Runs b, c, e and f also profiled three machines. All passed their checks.
The VMs' speed drifts, as the quiet p99 shows, so differences of under 3 s or 0.3 in the ratio mean little. Most rows hold several changes: **their gains were not separated.**

| Run | Change | Issuer, wallet queueing limit | Serving, s | Heal, s | p99 quiet, storm, ms | Ratio |
|---|---|---|---|---|---|---|
| a | First run | | | stopped | | |
| b | The window follows the target's standing delay, not its latest | | 2.9 | 22.1 | 26.8, 46.0 | 1.72 |
| c | Verdicts counted per batch; commits paced; limits weighted by a relay's backlog (0be057d) | | 4.2 | 19.5 | 21.8, 43.8 | 2.01 |
| d | Staggered link flushes and ticks; the third-quartile link (64878be) | 1 ms, 5 ms | 4.1 | 25.8 | 32.0, 63.8 | 1.99 |
| e | Higher limits | 5 ms, 10 ms | 3.2 | 19.0 | 26.6, 46.8 | 1.76 |
| f | Lapsed grants give no samples (33a67ef); a shard handles notices on three cores (fc82dd3) | 4 ms, 10 ms | 3.6 | 18.7 | 23.6, 54.8 | 2.32 |

The limits of run d were kept at first, because the ratio takes precedence over the heal time. **That was a wrong guess:** a full-length run with them (g, at 9da2c4b) took 32.1 s, and still had a ratio of 2.07
(53.3, 110.6 ms). Its series of three was stopped there. The issuers' limit went from 1 ms plus twice the ambient queueing to 0.5 ms plus three times, which is about that of run e on these VMs and about the same as before on one machine.
Three runs then took 19.7, 22.6 and 20.8 s. The restored server's share of payments during the heal fell from 99.95% to between 95 and 99%.

- **Run a.** A short stall of the target's VM collapsed every window to 8 credits. A stall now only pauses the grants.
- **Run b** had a long tail, because relays with equal limits finished at different times. The target spent 12.4 µs on a fix, against a budget of 7.
- **Wrong guess in run e: packet loss.** A tenth of the grants went unanswered twice, and their answers came 350 to 900 ms late. The kernels had dropped almost nothing.
  The benchmark's shards delivered notices on one goroutine, which fell behind without counting as lag. The late answers then passed for queueing at the relay,
  and stopped its window for up to a second, three times. Fixing both removed the stops (2.6% unanswered), and gained only 0.3 s.
- **Wrong guess: that higher limits would raise the rate.** Runs c, e and f all level off at 180,000 to 190,000 coins a second, about 110,000 fixes.

## The roofline, again

| Part | Budget for 10 s | Best measured |
|---|---|---|
| Start to serving | 3 s | 2.9 to 4.2 s: 1.4 s of loading, within 3 s of comparing |
| Fixes a second | 200,000 | 110,000 |
| Tail after 99% | 1 s | 0.9 to 1.7 s |

At 110,000 fixes a second the floor is about 17 s, whatever the limits. No process is short of CPU there. In run e the restored server's process used 1.35 cores, of which
SHA-256 was 13% and system calls 15%; a peer's VM had 0.8 to 1.5 cores idle, and spent 1.2 to 1.7 in the kernel and the packet tunnel, against 1.2 under payments alone.
Eight-core servers reached the same 180,000 coins a second. The queueing that holds the windows is on the links between the peers (10 to 22 ms, against 3 to 10 at rest), not at the target (4 to 25 ms of its 30).

That points at each VM's tunnel, which is inferred and was not isolated. If so, the next step is fewer bytes and packets for each fix between relays and issuers: a fix is 13 sealed requests and 13 sealed replies
there, and polls and payments already fill most of what the tunnel carries without delay. Neither a faster target nor a larger window would help.

## Other workloads

- **`storm-full-mobile`.** Its largest merchant receives over a tenth of all payments, so that wallet sets the p99. A one-machine run with 793,000 coins and one such merchant showed two causes.
  The benchmark's checker runs inside the wallet's lock, and was two thirds of the time in `HandleEnvelope`. And each grant listed and sorted all of the merchant's unconfirmed coins, a tenth of that time; it now stops
  at the largest grant (e201227, after the run in Performance; gain not measured). A merchant repairs one grant of 16,384 coins per cycle, about 35,000 coins a second at 80 ms.
- **`empty-disk`.** Comparing takes 44 s, and the target then heals 250,000 coins a second beside payments, and about 400,000 after they end. Its VM has under 0.7 cores idle throughout, and writes checkpoints without a break.
  A fix waited up to 2.2 s there while the links showed 10 to 40 ms, so the window does not see that queue. The server voted in time for 1% of the payments.
- **Generated workloads on eight-core VMs** saturated their wallet processes in most runs, and say little. A third did not start or restart: those VMs' ephemeral ports begin at 16,384, inside the range of `localfleet.ReservePorts`.
- **`storm-100`** healed 3.4 s after serving, against a target of 1 s; not traced. **`one-coin` at 32,000 a second** overloaded the fleet: 337,000 coins fractured, and their repairs added to the load. All healed, and no payment failed.

Only the three runs of `storm-full` in Performance are of the final code (8bf9ce9), as one `--repeat 3`. An earlier attempt at them gave no report, because the coordinator's VM and another wallet VM were lost. The quiet p99 was about 50 ms in the three runs after they were replaced; the cause was not traced.
The others ran on commits shortly before it: the mobile one on the code of run f with the limits of run d, `empty-disk` at f2a4e01, the eight-core one (cut to 70 s), the one at 12,000 and `storm-100` at e201227, and `one-coin` at 4e63063.

## Not run

A restore with a warm page cache, and the storm with up to 1,000 wallet machines.
