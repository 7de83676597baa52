# The relays' rates

Under [the pipeline](repair-pipeline.md#the-full-length-runs), `storm-full` took 18 to 27 s. Several seconds after the bulk, every run healed a burst of 10,000 to 20,000 coins.
The guess was that saturated wallet machines caused this, and that each source address needed its own pacing.

## The trace

73a414d ran with a trace of each relay's regulator and of one wallet in 23, on 25 four-core servers and 140 one-core wallet machines.
Three restores came 28 s apart, and none healed before the next. The last took 102 s, with 99% at 66 s; four wallet processes then lagged by up to 120 s. The audit was skipped.

| Seen | Cause | Change |
|---|---|---|
| Six relays granted up to 25,000 a second, while 18 stayed near 100 for 9 s. | A relay learns the quiet queueing while at most six *peers* have a backlog. The busy ones counted six and raised their limit; the others counted seven. This is inferred from the traced ratios. | A relay counts itself. |
| One relay's rate swung between 200 and 34,000 a second. | It could grow 2.7-fold in 170 ms, and multiplicative steps keep differences between relays. | Additive increase, and half the gain. |
| All rates fell for 7 s while the servers were a third idle. | Catch-up and pings alone exceeded the limit. | The limit is 4 ms plus 5 times the quiet queueing, from 3 and 3. An idle link is pinged at most every 50 ms, from 20. |
| The target had 34,000 waiting wallets and granted 78 a second until the others finished. Its successor then relayed for all of them. | Wallets that polled it after its start kept it as their primary. This probably was the late burst. | They move to another server, and choose a random relay. |

A fix also carries one [aggregate MAC](../docs/repair.md#tickets-and-boxes) instead of 13, which saves 96 of its 476 bytes at the target. The traced run already had that.

## Result

[Performance](../docs/performance.md) has the runs of a21e296, on unselected VMs. Run 1 had the trace built in.
**No change was measured alone, and the old code did not run on these VMs.** They were faster: the unchanged start-up took about 2 s, against 2.8 to 4.6 s.

- In run 1, all but two relays kept within a fifth of each other's rate, and the target's cores were about 85% busy.
  The last traced wallets waited for server 17, whose host withheld 41% of its CPU time.
- During the heal, the worst p99 of a second was 51 ms in run 1 and 44 ms in run 2. Their storm p99, the worst 10 s after the restore, therefore comes from later; that is not traced.
- In run 3, 98% had healed after 9 s, and a wallet process lagged by 8 s. Pacing each source address may still help there.
- The higher limit may cost payment latency, which was not isolated. One-core wallet machines were not run again.
