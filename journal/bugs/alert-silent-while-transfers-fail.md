# No alert fired while every transfer failed

A tester, a model, cut a host off from its fleet. All transfers answered `transfer_unfinished`, which `LodestoneHostRequestsFailing` did not list.

**Fix.** It lists that code and `data_damaged`, and `LodestoneHostSlow` includes transfers. `TestHostAlertRules` has the series.
