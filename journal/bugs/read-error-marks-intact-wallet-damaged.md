# A failed read was taken for damage

Cases: `read-error-marks-intact-wallet-damaged`, `read-error-empties-host-backup`. Found by an independent tester, a model.

**Symptom.** One EIO took an intact hosted wallet out of service, and the advised `recover` made a key pay twice. During a backup, it gave a successful backup without histories.

**Cause.** `treefile` turned every read error into `ErrDamaged`, and a host's backup dropped that error.

**Fix.** Only a wrong checksum or the end of the file is damage, also in the reader of version 2 and in the catalog of names.
Any other error fails the request, or the commit, and marks nothing. A backup fails on either.

**Cost.** A sector that stays unreadable no longer costs only its hosted wallet: the host does not open until the file is replaced by a
copy with that page zeroed, which the error explains. No reader can tell such a sector from a volume that is briefly away.

**Test.** `TestFailedReadIsNotDamageAndShortensNoBackup` fails each read in turn.
