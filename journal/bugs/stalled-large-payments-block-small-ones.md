# stalled-large-payments-block-small-ones

An independent tester, a model, dropped a daemon's TCP packets to 13 servers while two payments of 40 coins were pending. Payments of 1 coin then timed out, although their datagrams reached all 25.

**Cause.** A regression of [the long passes for slow servers](slow-quorum-member-starves-payment.md): the two stalled transfers held both slots of the payment window for a minute at a time.

**Fix.** A transfer by TCP leaves that window when it starts a long pass.

**Rejected, by reasoning.** Ending a long pass when another payment waits would bring the starvation back for a busy wallet.
Releasing the slots of transfers by datagrams too would leave their retransmissions without a bound.

**Cost.** Only the coin windows bound the retransmissions of those passes, so about 16 full transfers can repeat their ballots at once instead of 8.

**Test.** `TestStalledLargePaymentsDelayNoSmallOne`.
