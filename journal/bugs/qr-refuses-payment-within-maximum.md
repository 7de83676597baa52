# qr-refuses-payment-within-maximum

A tester, a model, paid 9.99 with `--max 10.00 --qr` from one coin of 10.00. With 100.00 more in the wallet, the same command failed, because the exact amount took 9 coins.

**Cause.** The selection minimized the sum, and only then checked the number of coins. `lowest_amount` had the same flaw.

**Fix.** The search takes the limit as part of its subproblem. Its three branches stay exact, since the exchange that excludes the others keeps the sum and lowers the count.
It runs with the limit only if the unlimited result exceeds it. A refusal names the maximum that would do.

**Cost.** A second search for such payments.

**Tests.** The case, `TestSelectionHasTheLowestSumAndThenTheFewestCoins` against dynamic programming, and `amounts.txtar`.
`TestSelectionOverpaysOnlyUpToItsMaximum` expected the refusal of 6 up to 7 in two coins, which 5 and 2 pay; it now expects that payment, and two true refusals.
