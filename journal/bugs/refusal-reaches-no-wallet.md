# In an overload, a wallet could miss every refusal

Case: `overload-refusal-never-reaches-wallet`. A tester, a model, read this in the code at 23ae138, and another showed it on real processes at faa68d2.

One server in 8 answers a ballot that it refuses, and the coin ID alone chose them. A wallet that could not reach those 3 or 4 servers never learned that it needs an admission.
It retransmitted to the other 21 until its timeout, the end of the overload, or a reply to another request.

The choice now also depends on the stamp, which changes every 250 ms, so retransmissions meet other servers. The share of answered refusals is the same.
Choosing among the serving servers was not enough, since a server may be unreachable only for that wallet.

`TestRefusedWalletHearsOfTheOverloadFromAnyQuorum` fails without the fix: the payment is pending after 10 s. No format or message changed.
