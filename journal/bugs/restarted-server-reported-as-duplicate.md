# A restarted server was reported as a duplicate

Case: `restarted-server-reported-as-duplicate`, found by an independent tester, a model.

**How it showed.** A server was killed and restarted while the last flight of its TLS handshake was lost. A peer then reported a duplicate identity for 10 s.

**Cause.** The kernel retransmitted the flight after the new process had connected. That counted as a reconnection of the old process, and the new one then reconnected too.

**Fix.** A connection counts only if its handshake started after the latest process connected. The peer has answered that handshake, so both processes ran at once.
Waiting for a first message would not do: the end with the lower index sends messages right behind its last flight.

**Cost.** A true duplicate may need one more reconnection to be reported.

**Test.** `TestDelayedHandshakeOfAnExitedProcessIsNoDuplicate` failed before.
