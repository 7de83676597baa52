# snapshot-alert-silent-without-snapshot

**Found by** a tester, a model, at 23ae138.

**Symptom.** A server whose snapshot command never reached it raised no `LodestoneSnapshotsFailing` in 48 hours.

**Cause.** `snapshot_age_seconds` is absent before the first snapshot, and the rule had no term for that.

**Fix.** The rule also fires for a server that was scraped over a day ago, and has shown no age for a day. That outlasts restarts, which a term on the process's start time would not.
A new server and a replaced disk each get one day.

**Cost.** Operators install the new rules, and Prometheus must retain more than a day.

**Test.** `deploy/testdata/alerts_test.yml`.
