# power-cycled-server-delays-payment

A tester, a model, found this regression of [the wait for slow servers](slow-quorum-member-starves-payment.md).

**Symptom.** With 12 servers down, a 13th read a large payment, hung for 45 s and lost power. The payment stayed pending for over 30 s after 13 servers served again.

**Cause.** The wait writes nothing for up to a minute, so nothing provoked the restarted machine's reset, and the connection still counted as live.

**Fix.** Each timeout of a pass by TCP asks for the live connections, and that call now enables TCP keepalive on them for 15 s, with a probe after 5 s of silence. An idle wallet sends none.

**Rejected,** by reading. Permanent keepalive wakes an idle phone's radio. A probe in the stream would close the connection of a slow server that is not reading.
A probe before 5 s could, while in flight, make a connection that awaits a reply look dead.

**The script was wrong too.** It still failed with the fix, after 28 s. It only killed the process and dropped the FIN, and a kernel keeps such a socket and answers keepalives from it, which a restarted machine cannot.
It now waits until the socket is gone, with the same limit of 15 s. It then failed 4 of 5 runs without the fix, after 34 to 42 s, and passed 5 of 5 with it.

**Cost.** A probe every 5 s on each silent connection while a payment by TCP is overdue, and for up to 15 s afterwards. The payment resumes about 5 s later than after a delivered reset.

**Limit.** A path that drops a killed server's FIN, and passes its other packets, still delays the payment by up to a minute.

**In a partition** (`restart-in-partition-delays-payment`). A second tester killed the server during a partition of 27 s. Its socket then answered the probes, and the payment waited 20 s more.
Commit b0f8a80 closed the connection after three unanswered probes, and passed that script. But with a slow 13th server whose link failed for 12 s of every 20, a third tester's payment starved in 1 of 8 runs, against 0 of 7 without it.
A closed connection loses that server's reply. The commit was undone, since the delay that it removed is bounded.
Without it the first script then passed 17 of 17 runs. A fourth tester traced that to the jitter of the wallet's retransmissions, and replaced its fixed sleep by a wait for a retransmission.
The new script failed 3 of 3 runs, with a delay of 26 s in two more, and passed 2 of 2 at b0f8a80.

**Fix for the partition.** An orphaned socket answers keepalives, but answers data with a reset. The wallet therefore writes an empty message when the kernel's count of unanswered keepalives returns to 0.
It has no reply deadline, so a slow server keeps its connection. Written during the outage, it would wait in TCP's backoff as the FIN does. The unchanged script then saved the payment after 4 s.
Only Linux shows that count. `SO_LINGER` of 0 on the server would serve every system, but discards the unsent replies of each closed connection; it was not built.

**Test.** `TestWaitForALiveStreamEndsAfterItsServerExitsInAPartition`, `TestWaitForALiveStreamEndsAfterItsServerLosesPower`, and the script.
