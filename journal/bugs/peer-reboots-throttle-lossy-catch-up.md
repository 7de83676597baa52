# peer-reboots-throttle-lossy-catch-up

A tester, a model, found this regression of [the halving at each epoch](peer-reboots-stop-catch-up.md).

**Symptom.** Behind 1% loss and a round trip of 150 ms, with a peer rebooting every 40 s, an empty server had 56% and 75% of 2 million coins after 249 s. Before the halving they took 207 and 97 s.

**Cause.** Loss limits each connection, so fewer ranges in flight finish no sooner. Each epoch still halved their number, down to one.

**Fix.** A new epoch halves the window and its floor only if it interrupts more ranges than have finished since the last interruption. Which replies count is unchanged.

| Real processes on shared cores, seconds | Before | Fix |
|---|---|---|
| The case | 87% and 84% after 244 | 97, 99, 139 |
| 8 Mbit/s, a reboot every 10 s from second 30 | 136 (101 MB) | 150 (128 MB) |
| The same from the start | 128 (104 MB), measured earlier | 145 (123 MB) |
| 4 Mbit/s, every 20 s from second 80 | 244 (108 MB), measured earlier | 254 (123 MB) |

**Rejected.** Two variants also let the floor rise after an epoch that halved nothing. They wasted more of a shared link in the model of `slow_link_test.go`, with 17 servers and 32 ranges:

| Simulated seconds | Before | Halve if no range finished | The fix's rule | Fix |
|---|---|---|---|---|
| 4 MB/s shared, epochs of 3 s | 22 | 37 | 27 | 23 |
| 1 MB/s shared, 10 s | 103 | 156 | 137 | 99 |
| 1 MB/s shared, 20 s | 91 | 105 | 108 | 108 |
| 0.4 MB/s a connection, 6 s | 179 | 65 | 167 | 137 |
| 0.4 MB/s a connection, 10 s | 90 | 39 | 39 | 39 |
| 0.1 MB/s a connection, 40 s | 354 | 137 | 137 | 137 |

**Cost.** While peers keep rebooting, a catch-up on a link that is slow as a whole took 4 to 13% longer, and up to 21% in that model. A tester measured 23% in one run at 4 Mbit/s with a reboot every 15 s.

**Limit.** An epoch that is little longer than one range still halves them, as the fourth row shows.

**Test.** `TestCatchUpUsesSeveralPeersOnALossyLinkWhileEpochsChange` fails without the fix, and so does the case.
