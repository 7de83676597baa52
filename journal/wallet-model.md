# The wallet model under store faults

Testers found most money bugs of v0.5.0 in code that the simulator does not run: package `wallet` and its database. The tests `MoneyInvariantsHold` in `test/walletmodel` now cover that code; [docs/simulator.md](../docs/simulator.md#the-wallet-model) describes them.

## Choices

- **Faults strike `rowstore.Store`,** through `walletstore.WrapBackend`. The database caches its pages, so a failing file system would miss most reads, and the same hook serves PostgreSQL.
- **No outage and no short timeout.** A failed commit or a cancelled context leaves a transfer pending at an exact point. So no verdict depends on speed, and eight seeds share one fleet.
- **The model predicts no outcome.** It adds up the answers, and compares the sum with the balances. That needs no knowledge of which concurrent call wins.
- **Damage is real:** a flipped bit in the file. A row that is rewritten through the store keeps a valid page checksum, which the salvage would not take for damage.
- Minting each party's coins took a third of the time, so one wallet funds them all. Equal steps before each round of a swept restore found nothing new, so those differ.

## Known bugs that it finds

It ran against 12ca7f9d, before the fixes, with only the hook added. Seven of the 16 default seeds fail there. A seed stops at its first violation, so a search of 200 seeds then avoided the three most frequent causes: a second `cancel`, cancelled change, and `recover` of damage that no call has met.
The failures were matched to the cases by reading their rounds. A seed does not fix the order of concurrent calls, so these numbers may vary.

| Case | First failing seed | Violation |
|---|---|---|
| `transfer-refused-as-closed-moves-coins` | 2; for a plain `send`, 8 | A refusal has moved coins. |
| `second-cancel-reports-spent-coins-saved` | 4 | The answers add up to more than the balance. |
| A repeat hands over cancelled change (no case) | 10 | Void payment. |
| `salvaged-wallet-reports-intact-receive-corrupt` | 12 | False damage. |
| `salvage-withholds-change-that-is-not-due` | 16 | Withheld, and nothing is due. |
| `salvage-frees-key-of-receive` | 33 | A repeat denies its first answer. |
| `plain-receive-drops-pending-change` | 35 | A receive with a price loses its coins to another. |
| `account-closes-as-empty-before-its-change` | 41 | An empty account has coins. |
| `failed-read-cancels-transfer-change` | 144 | A returned transfer has moved coins. |
| `restart-withholds-refund` | 50, earlier generator only | Withheld without a gap. |
| `restored-wallet-refunds-kept-payment` | 62, earlier generator only | A repeat refunds what it has kept. |

The last two came from one search of 78 seeds, before the list of swept actions changed. The 200 seeds of the final generator did not meet them, so they need longer searches.

## Known bugs that it misses

| Case | Why |
|---|---|
| `concurrent-rotate-withholds-change`, `rotate-takes-reserved-change` | The calls and the invariant exist, but the race was never met. The testers needed thousands of coins to widen it. |
| `receive-repeat-reports-intact-wallet-corrupt`, `salvaged-send-cannot-be-cancelled` | The steps and the invariant exist, but no seed met them. |
| `recover-of-busy-account-begins-host-gap` | It needs slow servers. |
| `recover-of-payee-withholds-change` | After a lost ledger row the model allows withholding. It finds the same cause after the loss of a plain send's row (seed 37 of the earlier generator). |
| `restored-receive-refunds-part-of-good-payment`, `key-added-to-pending-receive-is-denied-after-restore` | No seed has both a gap and receives without a key, whose answers the manual then leaves open. |
| `event-books-count-restored-income-twice` | The fix is a rule for readers, which the model follows. |
| `stored-transfer-answers-busy`, `events-call-finished-send-unfinished` | They are in the HTTP API and the commands. |
| `stepwise-upgrade-calls-own-receive-taken-back`, `unacknowledged-commit-suspends-tokens` | The model has no upgrade and no replica. |

## New bugs

- [salvaged-cancel-denies-its-key](bugs/salvaged-cancel-denies-its-key.md), at seed 12.
- A salvage adds and changes operations without events, so books from events alone are wrong afterwards. A backup cannot say which operations changed, so [docs/events.md](../docs/events.md) now tells readers to take them from the history, and the model does. `examples/shop` only asks for an audit.

## Cost

The default seeds make about 250 rounds, and took 66 s on 4 cores of a loaded machine, 23 s of them on PostgreSQL. With both fixes, 220 further seeds passed in 2,250 rounds.
