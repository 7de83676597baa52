# One contested coin slowed a merchant's whole repair

`merchant-contested` restores one server among 50,000 wallets, with a few large payees and a rival for one payment in 200.
In the run that revealed it, its 60,000 coins took 61 s to heal, against a target of 6.2 s. No test had a merchant and rivals together.

## Cause

The [proof window](bugs/proofs-on-slow-link.md) starts at 16 coins. A part of 256 with one uncovered coin did not fit it, and then marked its
whole run as needing proofs. The run's other coins needed none, and the window grows only when proofs are answered, so it stayed at 16.
The forecast had the same defect: one coin among the next 256 sent all before it through the window.

The first guess was that the contested coin lacked ANs. A trace showed coins with no ticket at all and 6 to 10 unconfirmed servers:
their owner had won them in a race, and spent them again after the run had listed them. No proof could have helped.

## Options

| Option | Result |
|---|---|
| Ignore the mark | 3.8 s, but a part that does need proofs is returned and collected again without end. |
| Grow the window with every part | Not built. It would reach 4,096 coins on a slow link without one measurement, and the first real proofs would take minutes. |
| Mark single coins, and collect the rest of the part again | Not built. It wastes the tickets of 255 coins and a round trip for each contested one. |
| **Two queues** | Chosen. |

## Design

- A run's backlog has two queues, and only coins that probably need proofs wait for the window.
- A coin gets proofs only if its unconfirmed issuers could complete its tickets. Any other uncovered coin is refused and checked.
- A part that does not fit the window sends its fix anyway, and its provable coins then join the second queue.
- If a part of that queue needs no proofs, the forecast was wrong or is outdated, and the whole queue joins the first. No coin can thus stay
  behind a window that nothing grows. At worst each of those coins costs one more collection and a refused fix.

## Result

The defect needs a race, so it shows in some runs only. On one idle 32-core machine, with the two commits in turn:

| Commit | Settled, s | 99% healed, s |
|---|---|---|
| 4fc1787 | **19.1**, 3.1, 3.5 | 2.5, 2.3, 2.1 |
| fb49450 | 3.0, 2.8, 4.1 | 2.3, 2.0, 2.0 |

Three runs cannot show that an intermittent defect is gone; the test in virtual time does, since it repeats exactly.

## Tests

A quarter of the generated workloads now get a merchant with rivals. In virtual time it holds 3,000 coins, and during its repair it races for 200 and spends others.
Races alone did not reproduce the defect there, because an idle relay repairs a contested coin before it is spent. With two lost servers any spent coin does.
Seed 32 took 29.4 s before and takes 5.7 s, against a target of 14.6 s. Seeds 1 to 200 meet their targets. `TestRepairWithProofsEndsOnASlowLink` is unchanged, and passes, as does its case.

The changed timing exposed an older defect in seed 420. A backup's grant announced a wait of 5.3 s, the wallet's request was lost, and the backup
never repeated the grant, because it heard the primary again. Only the primary's grant may now announce more than 1 s.

Seed 680 exposed another. A coin was spent while its proofs were under way, and the wallet asked the remaining issuers one at a time for 7 s, which
delayed the run's other coins. After a refusal it now asks all of them at once.
