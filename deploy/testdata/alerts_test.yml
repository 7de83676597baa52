# Run with: promtool test rules deploy/testdata/alerts_test.yml
rule_files: [../alerts.yml]
tests:
  - name: a healthy server raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x30}
      - {series: 'process_start_time_seconds{job="lodestone", instance="a"}', values: -7200x30}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 1x30}
      - {series: 'lodestone_state{instance="a", state="catch_up"}', values: 0x30}
      - {series: 'lodestone_peers{instance="a", condition="serving"}', values: 18x30}
      - {series: 'lodestone_fenced_coins{instance="a"}', values: 0x30}
      - {series: 'lodestone_fractured_coins{instance="a"}', values: 90000-1000x30}
      - {series: 'lodestone_fixes_total{instance="a", result="pass"}', values: 0+1000x30}
      - {series: 'lodestone_fixes_total{instance="a", result="ticket_expired"}', values: 0+5x30}
      - {series: 'lodestone_rollback_conflicts_total{instance="a"}', values: 0x30}
      - {series: 'lodestone_duplicate_identities{instance="a"}', values: 0x30}
      - {series: 'lodestone_address_unreachable{instance="a"}', values: 0x30}
      - {series: 'lodestone_fleet_at_risk_coins{instance="a"}', values: 4x30}
      - {series: 'lodestone_snapshot_age_seconds{instance="a"}', values: 25000x30}
      - {series: 'lodestone_snapshot_failures_total{instance="a"}', values: 1x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
  - name: a relay without links or with an old certificate raises an alert, and a healthy one none
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x30}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 1x30}
      - {series: 'lodestone_relay_ready{instance="healthy"}', values: 1x30}
      - {series: 'lodestone_relay_linked_servers{instance="healthy"}', values: 24x30}
      - {series: 'lodestone_relay_certificate_remaining_seconds{instance="healthy"}', values: 700000x30}
      - {series: 'lodestone_relay_linked_servers{instance="blocked"}', values: 15x30}
      - {series: 'lodestone_relay_certificate_remaining_seconds{instance="old"}', values: 600000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LodestoneRelayDegraded", instance="blocked"}', value: 1}
          - {labels: '{alertname="LodestoneRelayCertificateExpiring", instance="old"}', value: 1}
  - name: 13 serving servers cannot decide a payment
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x30}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 1x30}
      - {series: 'lodestone_peers{instance="a", condition="serving"}', values: 12x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="LodestoneNoQuorum"}', value: 1}]
  - name: 14 serving servers are a quorum without slack
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x30}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 1x30}
      - {series: 'lodestone_peers{instance="a", condition="serving"}', values: 13x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="LodestoneManyServersDown"}', value: 1}]
  - name: a day without a first snapshot raises the alert, and a replaced disk gets that day too
    interval: 5m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x600}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 1x600}
      - {series: 'lodestone_snapshot_failures_total{instance="never"}', values: 0x600}
      - {series: 'lodestone_snapshot_failures_total{instance="replaced"}', values: 0x600}
      - {series: 'lodestone_snapshot_age_seconds{instance="replaced"}', values: 100x280 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 23h, exp_samples: []}
      - {expr: count by (instance) (ALERTS), eval_time: 25h, exp_samples: [{labels: '{instance="never"}', value: 1}]}
      - {expr: count(ALERTS), eval_time: 49h, exp_samples: [{labels: '{}', value: 2}]}
  - name: a stalled disk is not a stuck recovery
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x30}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 0x30}
      - {series: 'lodestone_state{instance="a", state="stalled"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="LodestoneDiskStalled"}', value: 1}]
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="b"}', values: 0x30}
      - {series: 'process_start_time_seconds{job="lodestone", instance="a"}', values: 0+60x30}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 0x30}
      - {series: 'lodestone_peers{instance="a", condition="serving"}', values: 12x30}
      - {series: 'lodestone_checkpoint_failures_total{instance="a"}', values: 0+1x30}
      - {series: 'lodestone_rollback_conflicts_total{instance="a"}', values: 3x30}
      - {series: 'lodestone_duplicate_identities{instance="a"}', values: 1x30}
      - {series: 'lodestone_address_unreachable{instance="a"}', values: 1x30}
      - {series: 'lodestone_snapshot_age_seconds{instance="a"}', values: 90000x30}
      - {series: 'lodestone_snapshot_failures_total{instance="c"}', values: 0x10 1x20}
      - {series: 'lodestone_evicted_streams_total{instance="c"}', values: 0+600x30}
      - {series: 'lodestone_discarded_disk{instance="a", cause="foreign"}', values: 1x30}
      - {series: 'lodestone_discarded_disk{instance="c", cause="abandoned"}', values: 1x30}
      - {series: 'lodestone_store_damaged{instance="c"}', values: 1x30}
      - {series: 'lodestone_fenced_coins{instance="a"}', values: 2x30}
      - {series: 'lodestone_mint_votes_total{instance="a"}', values: 0x25 1x4}
      - {series: 'lodestone_mint_votes_total{instance="c"}', values: 0x5 9x24}
      - {series: 'lodestone_fractured_coins{instance="a"}', values: 90000x30}
      - {series: 'lodestone_fixes_total{instance="a", result="pass"}', values: 7x30}
      - {series: 'lodestone_fixes_total{instance="a", result="ticket_expired"}', values: 0+5x30}
      - {series: 'lodestone_refusals_total{instance="a", reason="busy"}', values: 0+600x30}
      - {series: 'lodestone_sync_duration_seconds_bucket{instance="a", le="0.128"}', values: 0+50x30}
      - {series: 'lodestone_sync_duration_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneServerDown"}', value: 1}
          - {labels: '{alertname="LodestoneNoQuorum"}', value: 1}
          - {labels: '{alertname="LodestoneRecoveryStuck"}', value: 1}
          - {labels: '{alertname="LodestoneRestarting"}', value: 1}
          - {labels: '{alertname="LodestoneStorageFault"}', value: 2}
          - {labels: '{alertname="LodestoneCoinsFenced"}', value: 1}
          - {labels: '{alertname="LodestoneMinting"}', value: 1}
          - {labels: '{alertname="LodestoneRepairStalled"}', value: 1}
          - {labels: '{alertname="LodestoneTicketsExpiring"}', value: 1}
          - {labels: '{alertname="LodestoneSlowSync"}', value: 1}
          - {labels: '{alertname="LodestoneOverloaded"}', value: 2}
          - {labels: '{alertname="LodestoneRollbackBoundExceeded"}', value: 1}
          - {labels: '{alertname="LodestoneForeignDisk"}', value: 1}
          - {labels: '{alertname="LodestoneDuplicateIdentity"}', value: 1}
          - {labels: '{alertname="LodestoneAddressUnreachable"}', value: 1}
          - {labels: '{alertname="LodestoneSnapshotsFailing"}', value: 2}
  - name: 12 stopped servers are no quorum, although none exports a metric
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="0"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="1"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="2"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="3"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="4"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="5"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="6"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="7"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="8"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="9"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="10"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="11"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="LodestoneNoQuorum"}', value: 1}
  - name: 7 stopped servers are many
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="0"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="1"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="2"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="3"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="4"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="5"}', values: 0x5}
      - {series: 'up{job="lodestone", instance="6"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="LodestoneServerDown"}', value: 7}
          - {labels: '{alertname="LodestoneManyServersDown"}', value: 1}
  - name: one stopped server says nothing of the others
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="0"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="LodestoneServerDown"}', value: 1}
  - name: no target raises an alert
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="LodestoneMetricsMissing"}', value: 1}
  - name: a target without metrics raises an alert
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="LodestoneMetricsMissing"}', value: 1}
  - name: events before the first scrape raise their alerts
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x5}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 1x5}
      - {series: 'process_start_time_seconds{job="lodestone", instance="a"}', values: 0x5}
      - {series: 'lodestone_mint_votes_total{instance="a"}', values: 9x5}
      - {series: 'lodestone_checkpoint_failures_total{instance="a"}', values: 1x5}
      - {series: 'lodestone_snapshot_failures_total{instance="a"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="LodestoneMinting"}', value: 1}
          - {labels: '{alertname="LodestoneStorageFault"}', value: 1}
          - {labels: '{alertname="LodestoneSnapshotsFailing"}', value: 1}
  - name: a server reports a relay that is no target
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone", instance="a"}', values: 1x15}
      - {series: 'lodestone_state{instance="a", state="serving"}', values: 1x15}
      - {series: 'lodestone_disconnected_relays{instance="a"}', values: 1x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LodestoneRelayDisconnected"}', value: 1}
