# Alerts were silent when their series were absent

A tester, a model, stopped all 25 servers, and `LodestoneNoQuorum` never fired. It read series that only a running server exports.

**Fix.** Without them, both quorum alerts count the targets that are down. A review of the other rules found three more kinds of silence:

- No rule fired without a target, or for a target without these metrics. `LodestoneMetricsMissing` does, and `LodestoneHostUnavailable` for hosts.
- `increase` missed the mint votes and the failures between a start and the first scrape. In a young process the rules now read the counter itself.
- No rule covered a relay that is no target. `LodestoneRelayDisconnected` does.

**Test.** `TestAlertRules` has a series for each. Its older examples gained an `up` series, and the healthy one an earlier start time.
