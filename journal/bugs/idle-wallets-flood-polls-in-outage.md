# Idle wallets flooded the surviving servers with polls

Case: `idle-wallets-flood-polls-in-outage`, found by an independent tester, a model. A regression of the fix for `subscribed-to-minority`.

**How it showed.** With 15 servers stopped, idle wallets polled the other 10 about 40 times as often as usual, without backoff.

**Cause.** A subscription leaves a server that hears no quorum for one that this server does not hear, here a stopped one. The timeout brought it back,
and that same poll sent the other subscription to a stopped server. The two kept restarting each other.

**Fix.** A poll that follows a timeout leaves no isolated server, so the isolation delay applies.
A stored deadline worked too, but moved a `Client` out of its allocation size class.

**Cost.** Without a quorum, a wallet still tries two stopped servers in each poll interval.

**Test.** `TestWalletBacksOffWhileMostServersAreStopped` counted 446 polls before, against a limit of 50.
