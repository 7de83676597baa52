# typed-numbers-select-other-coins

An independent tester, a model, typed `send --coins 1,000`, which sent coins 0 and 1, and `list --from 010`, which started at coin 8.

**Cause.** A comma separates IDs, and `000` is a number. Package pflag reads a leading 0 as octal. `--coins 010` itself was always decimal.

**Fix.** `--coins` refuses a group of three digits with a leading 0 after a comma and a number without one. Every integer flag of `lodestone` drops leading zeros, also those before a `_`: `0_10` was still 8.
Flags keep accepting `0x10` and `1_000`, which mean what they say. Amounts are arguments, which refuse both.

**Not fixed.** `1,234` is also a list of two coins. The prompt states the number of coins.

**Cost.** The padded list `100,099` is refused; `100, 099` works.

**Tests.** `payments.txtar` of the commands, and `TestLeadingZeroMakesNoFlagOctal`.
