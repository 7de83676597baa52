# Ticket boxes and the repair pipeline: a review

A model that wrote neither the design nor its code read both, and tested what it suspected. No cryptographer has reviewed the construction.

## The problem

A wallet used to send 13 sealed ticket requests. Now its relay asks the issuers, with no proof that the wallet owns anything, and must learn neither the tickets nor the key shares that seal the fix. An issuer therefore returns a box:

    key = SHA-256('T', issuer, target, process, epoch, expiry, claims digest, the issuer's ANs of the covered coins)
    box = (MAC, share, four zero bytes) XOR the first 28 bytes of key

## The box

The review found no flaw, with SHA-256 taken as a random function.

| Question | Answer |
|---|---|
| Does a key ever encrypt two contents? | MAC and share depend on the issuer's process key, target, epoch, expiry and claims. All are hashed, the process by 32 bits. A repetition needs two processes with the same 32 bits, epoch and uptime. |
| Can the owner of one listed coin open the box, or get another's share? | No. The key covers every AN, and the share is for the first covered coin. |
| Is a box ever sealed under a missing AN? | No. An issuer refuses a coin without its AN, with a vote or with a fence. |
| The target knows the content, and so 28 bytes of the key. Does a length extension help it? | No. The claims digest precedes the ANs and fixes their number. |
| Anyone may ask for a box. What does that reveal? | An offline test of a 128-bit AN, as any keyed frame does, and whether a generation passes, as a check does. |
| A box has no integrity. What can a relay do? | A changed MAC is refused by the target. A changed share gives a key that nobody knows. Either costs a retry. |

## The aggregate MAC

A fix with exactly 13 tickets carries the XOR of their MACs. A model-labelled review of 73a414d, by reading, found no flaw.

- The target counts each issuer once, so two copies of a forged ticket cannot cancel.
- Each term is under another issuer's key. A faulty issuer knows only its own.
- A mismatch voids all 13 tickets, and 12 would not have sufficed. Expiries and the issuers' approvals are checked as before.

## The promises

1. Only the target's sealed reply confirms an AN, and it still waits for the sync.
2. The target verifies tickets and asks their issuers when the fix arrives, so holding a fix weakens nothing. Traces release one after its tickets have expired and after its coin was spent. Merged fixes keep their approvals for each coin.
3. A relay's state can be lost. Findings 1 to 3 broke this promise.
4. A relay sends no tickets below 13 answers, and the target counts for itself.

A notice need not wait for its sender's sync. It shows no coin, and announces only an incarnation for which a recovery quorum has durably vouched. The simulator checks the weaker form, that some peer has.

## Findings that were fixed

Each has a test that failed before.

| | Finding | Change |
|---|---|---|
| 1 | A primary that altered boxes was chosen as the relay again and again. | A random relay after two failures |
| 2 | A relay that renewed tickets and forwarded nothing kept a repair without end. | The deadline runs from the first tickets |
| 3 | A request without a key coin counted under the first coin that it named, and could use up its owner's bound. | Such requests share one bound |
| 4 | A malformed fix got no reply, and held up to 1,024 coins of allowance for 26 s. | The target refuses it |
| 5 | A relay could be made to store 4 GB of coin lists. | A bound on coins |
| 6 | An unauthenticated request of 453 bytes got 1,052. | It needs TCP |
| 7 | Wallets that claimed to be large took every grant. | Only a change of view gives that priority |
| 8 | One wallet with 1,100 key coins queued 27,000 grants, which left at 85 a second. | Lower priorities, below |
| 9 | A recovery's first grants named one relay, so the largest wallets used only one. | The wallet adds serving servers |
| 10 | At 128 kbit/s, the first window of 8 parts outlasted its tickets. | A large run starts with 2 |
| 11 | One coin's refusal changed the failure reason of the fixes merged with it. | The reason is set for each coin |
| 12 | Settle seed 156: a relay announced a wait of 20 s for an absent target, and then died. | No wait for an unreachable target |
| 13 | Seed 35: both of a wallet's servers spent its amplification limit while cut off. | One push is kept for the return of peers |
| 14 | Seeds 59 and 460: the limit ended some grants, and the wallet's poll stayed backed off. | A grant ends that backoff |

Wrong guesses: for 13, keeping the backup active failed when it was cut off too. For 8, a lower priority after a recent grant still failed 1 run of 2, one for an unsent fix 4 of 4, and both together 2 of 4. The counters then showed 25 grants for each poll, so a request for many targets now also goes last.

## What remains

These follow from reading, and have no test.

- The priorities are heuristics. A wallet with many key coins that asks for few targets, or floods the queue of requests without a grant, still delays others. Fair queueing by key coin would bound the second.
- A flood [can fill the bound](bugs/keyless-repairs-hold-all-slots.md) of requests without a key coin, and so delay wallets that have none.
- A wallet notices a dead relay only after the announced wait, up to 20 s, if that sent the grant and the wallet's other server is lost too.
- A faulty primary can hide a recovery until the backup answers, or report that the target does not serve.
- Wallets state the delays that the pacer averages, so one that sends many fixes can slow its relay.
- A relay's false count of held coins halves the others' allowances. An issuer does not limit a peer's requests for boxes.
- An issuer that keeps leaving and returning prolongs the wait of a held fix for another, absent one, and so of the fixes behind it.
