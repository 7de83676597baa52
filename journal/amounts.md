# Amounts, change and refunds

## Problem

Every coin was worth 1. A payment of 12.50 was 1,250 coins: 680,059 characters, which fit no QR code, and 153 ms for the payee.
A payee that got only a part of a payment kept it, and had to send it back itself, with no protection against doing so twice.
[The reference](../docs/amounts.md) has the result and its figures.

## Where a value comes from

A wallet with an older fleet file must never take a coin of 20.00 for one of 0.01, or the reverse.

| Option | Verdict |
|---|---|
| Ranges anywhere among the IDs | Reasoned only. Every `receive` would have to prove that its fleet file is the latest, and a mint could race the succession. |
| A fixed function from ID to value | Reasoned only. It revalues the coins that earlier releases minted with high IDs. |
| A new mint key with each range | Reasoned only. It voids pending mints, and makes the issuer change keys to add a denomination. |
| Ranges within reserved IDs, where servers refuse other mints | Chosen. |

Outside the reserved IDs a coin is worth 1 without a question. Inside, a known range never changes. Only a reserved ID in no known range needs a check, and that costs no round trip:
each reply already has its server's succession number, so the wallet ignores those from a later one and downloads the succession.
Servers refuse mints in unassigned reserved IDs, so a range that 19 servers found free stays free until the succession takes effect. The mint's signature covers the value, which voids one that an earlier release left pending there.

Values are stored with the coins. Looking them up in the fleet file was simpler, but a standby or a restored wallet may have an older file.

The public fields stay `int`, since `int64` breaks programs that compile today. A 32-bit program therefore refuses what it cannot count.

## Selection

With arbitrary values, an exact sum from limited stocks is a knapsack problem. Values are limited to 1, 2 and 5 times a power of 10, so that the search is exact and tries only a few counts of each.
It works on the counts by value, not on the coins: 19 µs for 160 coins, and 14 µs for a million.

## Paying back once

| Option | Verdict |
|---|---|
| Choose the change after the coins are decided | Reasoned only. A `send` meanwhile takes it, and the payee has then taken a payment that it cannot answer. |
| Reserve it in memory | Reasoned only. The same happens after a crash. |
| Store the change as sent at the start | Reasoned only. The history then has a payment that may never be due, and `resend` gives it away. |
| Store reservations with the `receive`, and the send in one later write | Chosen. |
| Put the price in the payment | Rejected. The payer would state what the payee charges. |

A copy of the wallet can have paid back under the same key, with other coins. So nothing is paid if a coin is `uncertain` or was saved before, and the rule for keys after a gap applies.

## What the tests found

- **Random schedules missed the three rules for a forgotten `receive`.** Each hides the absence of the others, so removing one failed no seed. `TestForgottenReceivePaysNoSecondChange` has a scenario for each.
- **A trial selection changed the next one.** It trimmed the order of ages, so a later send could take too few coins. It was found by reading the transfer between accounts, its first caller that may not send.
- **Change had no bound.** A shop with only coins of 0.01 would have returned 100,000 of them. It now refuses above 1,000, or the payment's own count.
- **Closing an account left its `receive` unsettled** for good.
- A host's catalog reused one pointer for the amounts of all accounts, and a hosted `send` read the wallet before it was loaded.

## Timings

The guess was that selection on a million coins would be the worst gap. It is flat. The worst was the **restore**: ranges spread the coins over 638,977 blocks of IDs, and the scan asked for about 630 empty pages.
A scan's reply now says how many unused IDs follow. The restore of an outdated wallet in `TestAmounts` fell from 12.2 s to 1.6 s.

The next was opening a large wallet, where finding each coin's value by binary search took 23% of the time. A linear search over the few values replaced it, and a host replays a large account on several cores.
The first request to a hosted account of a million coins fell from 1.5 s to 0.82 s. A command on such a wallet gained little, from 0.91 s to 0.82 s, and Go's open did not measurably change, at 0.90 s. A running wallet pays that once.

A host without a unit pays no measurable price: in three alternating runs of `BenchmarkHostFirstPayment` with 3,000 wallets, a first payment cost 853 to 981 µs before and 849 to 994 µs after.

4,000 seeds of `TestValueIsConservedAndEachRepaymentIsPaidOnce` pass.

## Left open

- Coins cannot be split or joined, so a shop mints or collects its change.
- Five coins need the densest QR code. A shorter payment would need shorter authenticity numbers.
- A pending mint of an earlier release among the reserved IDs ends `invalid`, with the message of a replaced mint key.
