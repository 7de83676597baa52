# `fleet propose` and `fleet sign` accepted repeats and rivals

A tester, a model, reported these. After its enactment, a repeated `propose --unit` proposed the default ranges again, and so did `--denominations ''`.
With an outdated fleet file, `propose` and `sign` accepted a rival of the adopted succession.

**Fix.** `--unit` is refused once the fleet has one, and an empty list is a usage error. `propose`, `register` and `sign` ask all servers for the succession
with that sequence number, and refuse if one has a valid rival. Silent servers delay them by 5 s, and refuse nothing, so a key without a network still signs.

**Tests.** `amounts.txtar` and `outdated-fleet-file-signs-rival.txtar`. The latter also covers `fleet sign` after a lost disk,
which `replaced-disk-signs-second-proposal` covers only for `server sign`.
