# late-set-replies-ask-for-operators

A tester, a model, saw two servers log `waiting for operators` for under a second after two power losses. A Go test reproduces that message; the tester's run was not traced.

**Cause.** In a start of all servers, 16 peers answered a set read before they took new IDs, and two after those were established. The replies then showed established IDs with too few vouchers, as two foreign disks would.
The server recovered by itself, but had told operators to replace or trust healthy disks, its own among them.

**Fix.** The message waits until the read has timed out and was repeated. When the server waits, and what it decides, is unchanged.

**Cost.** A true wait is logged about 3 s later.

**Limit.** By reading, replies that are that far apart in a repeated read still cause the message.

**Test.** `TestLateSetRepliesCauseNoRequestForOperators` fails without the fix. `recognized-disks-halt-fleet` requires the message in a true wait.
