# Proofs filled a slow link, and no ticket was used in time

Case: `proofs-on-slow-link`, found by an independent tester, a model.

## How it showed

After 13 or more disks were replaced, a wallet behind 1 Mbit/s uploaded 22 MB in three minutes and installed none of 12,500 ANs.

## Cause

Each of up to 25 runs had its own window, and sent the proofs of its coins to every unconfirmed issuer, without backoff.
The first window took minutes, the tickets lived 30 s, and each retry queued behind the dead proofs.

## Fix

- One **proof window** for all targets bounds the coins whose proofs are under way. It starts at 16 coins, grows with each part that is answered
  within a second, and halves otherwise, down to 8. A part takes at most half of it.
- A run waits for the window before it collects, so no ticket ages. The run that frees the window goes first, so each finished target saves the later ones a proof, and those after the 13th need none.
- A part asks only as many issuers as it lacks tickets, and the others after a refusal or a timeout. Timeouts double until a quorum has answered, and start from the last measured delay.
- A part whose relay is slow gives up its reservation, and takes the window again once it has tickets. Only parts that are sending can refuse it that, so the parts cannot displace each other forever.

The first version still asked all other issuers at the first timeout. At 100 kbit/s that repaired 120 of 600 ANs in 75 s, so a first timeout without any reply now asks no further issuer.

## Costs and limits

- On a fast link, a repair with proofs needs a few more round trips while the window grows, and its targets take turns.
- The window belongs to one wallet, so a host multiplies its minimum of about 10 kB by the wallets that repair.
- Parts without proofs still have a window for each target. In virtual time, 12 such targets finish at 200 kbit/s with twice the needed bytes.

## Test

`TestRepairWithProofsEndsOnASlowLink` has four links and sizes. Before, three of them installed no AN, and the fourth a sixth.
