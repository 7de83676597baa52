# typed-numbers-select-other-coins

An independent tester, a model, typed `send --coins 1,000`, which sent coins 0 and 1, and `list --from 010`, which started at coin 8.

**Cause.** A comma separates IDs, and `000` is a number. Package pflag reads a leading 0 as octal. `--coins 010` itself was always decimal.

**Fix.** `--coins` refuses a group of three digits with a leading 0 after a comma and a number without one. Every integer flag of `lodestone` drops leading zeros.

**Not fixed.** `1,234` is also a list of two coins. The prompt states the number of coins.

**Cost.** The padded list `100,099` is refused; `100, 099` works.

**Test.** `payments.txtar` of the commands.
