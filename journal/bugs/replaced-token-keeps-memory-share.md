# A replaced token kept its wallet's share of the memory pool

**Found** by a tester, a model, as a regression of [the pool's bound for each wallet](memory-pool-stops-other-requests.md).

**How it showed.** A token had 64 stalled uploads, and was replaced. The new token's requests and the administrator's then waited 118 s.

**Cause.** The pool summed its holders by wallet, and a stalled read ends only at the server's read timeout.

**Fix.** It sums them by token, as the other limits do. After a replacement, one wallet can thus hold two shares for up to 2 minutes.

**Tests.** `TestReplacedTokenLeavesTheNextItsShareOfThePool` fails if the sum ignores the token. The case has this file's name.
