# A recovering server ignored peers that began to serve

Case: `recovery-ignores-peers-that-began-serving`. An independent tester, a model, found it at faa68d2. 23ae138 has it too.

A server heard 17 serving peers and stayed in its set read. Five of them had answered while they were recovering, so it counted 12 serving peers and 17 of any kind.
It repeated its request only to peers that had not answered, and restarted a pass only after 18 answers.

It now also asks each peer whose heartbeat says that it serves, until that peer has answered while serving. The reply decides as before, not the heartbeat.
Restarting every pass after a timeout was not chosen: it would discard the answers of a slow link.

A peer keeps one answer in flight, so the cost is one more copy of the set from each such peer. No format or message changed.
`TestSetReadAsksAgainAPeerThatHasBegunToServe` fails without the fix.

## A second restore on 23 servers

A model once saw a server wait for over 60 s after the same snapshots were restored twice on 23 servers. In 4 of 4 runs all 23 waited; the cases' `wait_for_servers` names only the first.
This is the documented wait, not this bug. The two other servers vouch for the IDs of the first restore, so all 23 discard their disks, and at most 6 of those count toward a quorum.
The log says so after 10 s. In one run of the runbook's "Put discarded data back", all 25 served after the 11th server, and a payment that only the two held was repaired and spent.
No rule changed: counting more discarded disks reverts coins, as `TestTooManyDiscardedServersWaitForAnOperator` shows.
