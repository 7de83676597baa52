# Hundreds of wallet machines

With 28 wallet machines, one packet of a server's tunnel can carry datagrams for many wallets. Real wallets share nothing, so `storm-full` also ran with
as many one-core wallet machines as the budget allowed. The servers had 25 four-core machines, and the MTU was 1,500. Each run had other VMs.

## Runs

All had a trace of each relay's regulator built in, and passed every check.

| Wallet machines | Code | Serving, s | 99% healed, s | All healed, s | Quiet p99, ms | Storm p99, ms | Share, % | Limit |
|---|---|---|---|---|---|---|---|---|
| 140 | a5416eb | 4.6 | 22.6 | 63.9 | 51 | 211 | 99.2 | Wallet machines |
| 400 | 9223916 | 3.5 | 30.7 | 31.7 | 48 | 61 | 99.9 | Relays |
| 300 | 4b8e9ac | 7.7 | 26.0 | 28.5 | 59 | 68 | 97.7 | Start-up, then the network |

- With 140, the quiet load alone took about 40% of a wallet machine, mostly in the kernel. About ten were saturated during the storm.
  One, whose host withheld a quarter of its CPU time, healed about 100 coins a second, and caused the last 25 s.
- With 400, no wallet machine was saturated. **The quiet p99 of 48 ms comes from the first 8 s of the load,** for a reason that is not traced.
  In the other 22 s it was about 15 ms, so the storm's was four times that. With 300, the first 7 s were the same, and the rest about 25 ms.
- With 300, the restored server's machine was over 90% busy during its start, two thirds of that in the kernel or withheld by its host.
  Healing reached half its peak rate only after 12 s. It then ran at about 90,000 fixes a second, where the model's highest rate was 97,000.
  The report flags 3.3 s in which a wallet process was saturated.
- A server spent about 1.8 cores in the kernel for the quiet load of 21,000 datagrams a second, and little more during the storm.

## What the network allows

A traffic model ran on the same machines after two of the storms. It sends the same datagrams and peer batches at a fixed rate, without cryptography, state, disk or flow control.
It had 4,000 payments and 165,000 polls a second, and each step lasted 8 s. The storm has 1.4 million fixes.

On the 400 machines:

| Fixes offered a second | Answered | Payment p50, ms | p99, ms | 1.4 million take, s |
|---|---|---|---|---|
| 0, first and last | | 4.0, 3.9 | 11.5, 9.0 | |
| 50,000 | 49,800 | 5.4 | 12.4 | 28 |
| 75,000 | 74,200 | 9.6 | 18.3 | 19 |
| 100,000 | 93,500 | 28 | 46 | 15 |
| 150,000 | 110,000 | 42 | 59 | 13 |
| 200,000 | 91,500 | 59 | 84 | 15 |

On the 300:

| Fixes offered a second | Answered | Payment p50, ms | p99, ms | 1.4 million take, s |
|---|---|---|---|---|
| 0 | | 4.5 | 10.7 | |
| 75,000 | 72,200 | 18.5 | 31 | 19 |
| 100,000 | 91,200 | 34 | 44 | 15 |
| 150,000 | 97,200 | 50 | 70 | 14 |

**These machines cannot heal the storm in 10 s with five datagrams for each fix.** Within twice the quiet p99 they need 19 s or more.

## Seven relays starved the others

The run with 400 machines averaged 45,000 fixes a second. For about 7 s, 18 relays fell to between 78 and 2,200 a second, while the traced ones among the other seven ran at 2,200 to 8,000.

A relay followed the third quartile of its 24 *peers'* queueing, which ignores the six highest. Each of seven loaded relays saw six loaded peers and sped up,
and each of the others saw seven and slowed down. The state was stable, and the seven delayed payments to a p99 of 66 ms.
[The count of backlogs](relay-rates.md) had had the same defect. A relay now counts its own queueing too (a0bd81d).
From 1 s after the restored server served until 99% had healed, the run with 300 machines averaged 78,000 fixes a second, against 53,000. It had other VMs and a higher limit, so that is not this change's gain alone.

Wrong guess: that checkpoints or a wave of polls loaded those seven. Their datagram counts showed repairs.

## Not tried

A subscription could list the coins that its wallet has lately received. The relay could then push tickets without a grant and a request,
which saves two of the five datagrams.
