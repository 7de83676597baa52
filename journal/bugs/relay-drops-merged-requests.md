# A relay dropped the requests behind a decline or a fix

A tester, a model, read this in the code at 23ae138. It has no script.

A host merges the packets for one server, so a wallet's direct request can follow its decline of a grant, or its fix, in one datagram. The relay took every later frame
of that wallet as part of the bundle, and dropped it. If the fix's target was not live, it took the request for the fix. Each loss cost a retransmission timeout.

A decline's bundle now has no frame, and a repair's one. No format or message changed. `TestRequestAfterADeclineOrAFixIsServed` fails without the fix.
`TestRepairBundlesAreReturnedAndNotForwarded` had expected a frame behind a decline to be dropped, and now sends the decline alone, as wallets do.
