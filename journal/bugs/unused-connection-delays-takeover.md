# An unused connection delayed the takeover after SIGTERM

A tester, a model, opened a connection and sent nothing. After SIGTERM no daemon served for 6 s.

**Cause.** `http.Server.Shutdown` waits until such a connection is 5 s old, and the lease is released afterwards.

**Fix.** Every daemon closes those connections first. One on PostgreSQL also closes its socket at once, so that new clients try the other daemon. No cost.
Closing all that the connection table holds as idle was rejected: those include requests without a token, such as a backup through the control socket.

**Test.** `TestShutdownClosesOnlyUnusedConnections`, and the case.
