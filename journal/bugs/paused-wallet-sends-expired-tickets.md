# A paused wallet sent a fix with expired tickets

Case: `paused-wallet-sends-expired-tickets`. Found by a tester, a model.

**Symptom.** A relay pushed tickets to a stopped process. After 35 s the wallet resumed, read them from its socket, and sent the fix three times. No target accepted it.

**Cause.** A push answers no request, so its age counted from when the wallet read it.

**Fix.** A wallet polls at least every 25 s, so a poll that is over 29 s old shows a pause. The wallet then uses no pushed tickets, and its next poll closes all earlier ones, under which the pushes are sealed.
The age of that poll itself is no bound: a server pushes under one for up to ten keepalives.

**Cost.** After a pause, a repair takes a request for tickets, and the poll asks for an answer.

**Limit.** A wallet cannot notice a push that the network holds for 30 s. The target refuses that fix.

**Test.** `TestPausedWalletSendsNoFixForTicketsThatExpiredInItsSocket`.
