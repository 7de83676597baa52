# One wallet against the others, and whether an overload ends

Earlier notes listed these without a reproduction. A model ran each on a loopback fleet of 25 processes, on three cores of an AMD EPYC VM
whose load average was 200 to 320. Each figure is one run, and the times say little about other machines.

## keyless-repairs-hold-all-slots: fixed

**Found by** a tester, which is a model, as a lead from the code.

**How it showed.** A wallet that has sent all its coins has no key coin. After another sent each relay 300 ticket requests under the public key, and no fix,
its `wallet repair --timeout 15s` exited with 5. With a longer timeout it took 24 s beside 20 requests a second for each relay,
and 26 s beside a wallet that renewed its slots every 25 s. Alone it took under 1 s.

**Cause.** All repairs without a key coin shared 256 slots for each relay, and kept them until their fix, or for 30 s.

**Fix.** Such a repair frees its slot once it has tickets. Those that await a fix have a bound of their own: 4,096 small ones, or 262,144 coins, which was
also the most before. Beyond it the oldest is removed. The repair now takes 1 s.

**Wrong guess:** that the slots could be held for good. The honest wallet got one when they expired or were renewed.
Not built: a bound for each connection, which more connections defeat; and removal from the 256, which would let a few hundred slow honest wallets displace each other.

**Cost.** A relay holds up to 4,096 such repairs with tickets instead of 256. A wallet whose repair is removed gets new tickets when it repeats its request.
A flood that keeps the relay's queue long can still fill the 256 slots.

**Tests.** `TestUnusedTicketsWithoutAKeyCoinStopNoOtherRepair`, and the script.

## Stated delays and large requests: no stop at a low rate

One wallet with 20 coins loaded all 24 relays of a wiped server. It answered the tickets of its small requests with invalid fixes that stated a delay of 1 s.
A large request names 1,024 coins and has 8 KB. Three honest wallets then repaired, beside a mint that took at most 5 s.

| Small; large requests a second, for each relay | Load before the repairs | 4 coins | 40 coins | 300 coins |
|---|---|---|---|---|
| 50; 0 | 17 s | 0.5 s | 0.8 s | 1.9 s |
| 0; 2 | 17 s | 4.4 s | 5.1 s | 5.4 s |
| 50; 2 | 80 s | 1.1 s | 1.7 s | 2.8 s |
| 50; 10 | 80 s | 2.3 s | 28 s | 30 s |
| 0; 40, two runs | 17 s | 2.0 s, 2.4 s | not in 60 s, 40 s | not in 60 s, 40 s |

The last row is a flood of 8 MB and a million coins a second. **While it lasted, a repair advanced only by its granted parts.** By the code, the others waited in the relay's queue,
which a wallet leaves after 29 s, while the flood's requests stay for 30 s. Both repairs ended 30 s after the flood.

## keyless-flood-blocks-large-repair: fixed for wallets with a key coin

The last row above, as a script. On three idle cores, `wallet repair` of 300 coins took 21 s, and exited with 5 at a timeout of 10 s.

**Cause.** Requests without a grant shared one queue for each target, in which anyone could keep 256 requests of 1,024 coins.

**Fix.** Requests with and without a key coin have a queue each, and take turns. The repair took 1 s and 2 s. Strict priority would starve wallets that have sent all their coins.

**Cost.** Beside such a flood, each request with a key coin still waits for one of the flood's.

**The rest.** A flood still delayed requests of its own kind. [One fair queue](../gateway.md#one-queue) ended that.

**Tests.** `TestFloodDoesNotDelayTheRequestOfAnotherWallet` and the script fail without the fix.

## Unverified admissions: no stop

A flood of ballots that claimed an admission, with the servers paused in turns, made the fleet require admission. The wallet then went on with 10 such ballots and
30 requests for admission a second for each server. The requirement ended 4 s after the flood. Five payments took 605 ms, then under 100 ms each.
Without the pauses, three floods did not start the limit.

## Stalled uploads: a delay, and only from two tenants

| Uploads that announce 64 MiB | Another tenant's preview of 1 coin | Of 1,000 coins |
|---|---|---|
| Three of one tenant, a byte every 5 s | 0.02 s | 0.06 s |
| Three each of two tenants, silent | 0.1 s | 10 s |
| Two each of two tenants, a byte every 5 s | 0.02 s | 119 s |

The bound is thus the upload's deadline of 2 minutes, not the 10 s of a silent one. That is also the longest wait in the queue, so such a request may get `busy`.
A minimum rate would not help against tenants that meet it.

## Overload: the work ends

These ran before the fix above. Every run passed all checks, with no failed payment and no unhealed coin.

| Workload | Offered changes a second | Result |
|---|---|---|
| `one-coin`, 10,000 wallets, 300,000 coins, 10 s | 400 | 382 a second, p99 0.45 s, no fracture. |
| The same | 1,000 | 283 a second, 7,377 fractures; healed 42 s after the load. |
| The same | 2,500 | 131 a second, 20,061 fractures; healed 218 s after the load. |
| `empty-disk`, 20,000 wallets, 600,000 coins, 20 s | 40 | All coins healed in 90 s. |

Goodput still falls as the overload grows. The report called the wallet process the limit in every run; it used 5.7 GB at 2,500, and 3.9 GB in `empty-disk`.
A run at 5,000 was stopped after two minutes to free its cores. The workloads did not run at their full size.
