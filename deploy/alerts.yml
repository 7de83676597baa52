# Prometheus alert rules for servers scraped under the job name "lodestone".
# They work with one server as a target, or all 25. docs/runbook.md has the response to each alert.
groups:
  - name: lodestone
    rules:
      - alert: LodestoneServerDown
        expr: up{job="lodestone"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: LodestoneMetricsMissing
        # Service discovery drops the target of a deleted pod, and a wrong target can answer without these metrics.
        expr: absent(up{job="lodestone"}) or (up{job="lodestone"} == 1 unless on (instance) lodestone_state)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Prometheus has no server as a target, or a target exports no server's metrics"}
      - alert: LodestoneNoQuorum
        # Only a running server exports these series. Without any, at most the servers that are no target serve.
        expr: >-
          (max(lodestone_peers{condition="serving"} + on (instance) lodestone_state{state="serving"})
          or 25 - count(up{job="lodestone"} == 0)) < 14
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} servers serve; payments need 14"}
      - alert: LodestoneManyServersDown
        expr: >-
          (max(lodestone_peers{condition="serving"} + on (instance) lodestone_state{state="serving"})
          or 25 - count(up{job="lodestone"} == 0)) < 19 >= 14
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} servers serve; restore or replace no disk until more return"}
      - alert: LodestoneRecoveryStuck
        expr: lodestone_state{state="serving"} == 0 unless on (instance) lodestone_state{state="stalled"} == 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has not finished recovering"}
      - alert: LodestoneRestarting
        expr: changes(process_start_time_seconds{job="lodestone"}[15m]) > 3
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} keeps restarting"}
      - alert: LodestoneStorageFault
        expr: >-
          increase(lodestone_checkpoint_failures_total[10m]) > 0 or lodestone_store_damaged == 1
          or (lodestone_checkpoint_failures_total > 0 and on (instance) time() - process_start_time_seconds{job="lodestone"} < 600)
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} failed a checkpoint or found damaged data"}
      - alert: LodestoneDiskStalled
        expr: lodestone_state{state="stalled"} == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A sync on {{ $labels.instance }} does not return, so the server acknowledges nothing"}
      - alert: LodestoneRollbackBoundExceeded
        # Not increase(): the counter rises during recovery, which may end before the first scrape.
        expr: lodestone_rollback_conflicts_total > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} found {{ $value }} coins with a conflicting record: one server is faulty, or more than 6 lost state"}
      - alert: LodestoneForeignDisk
        expr: lodestone_discarded_disk{cause="foreign"} == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} started on data from another copy of the fleet, and discarded it"}
      - alert: LodestoneDuplicateIdentity
        expr: max(lodestone_duplicate_identities) > 0
        labels: {severity: page}
        annotations: {summary: "Several processes run with one server's identity"}
      - alert: LodestoneAddressUnreachable
        expr: lodestone_address_unreachable == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Peers cannot connect to {{ $labels.instance }} at its published address"}
      - alert: LodestoneSnapshotsFailing
        # The age is absent before the first snapshot on a disk.
        expr: >-
          lodestone_snapshot_age_seconds > 24 * 3600 or increase(lodestone_snapshot_failures_total[1h]) > 0
          or (lodestone_snapshot_failures_total > 0 and on (instance) time() - process_start_time_seconds{job="lodestone"} < 3600)
          or (lodestone_snapshot_failures_total and last_over_time(lodestone_snapshot_failures_total[1d] offset 1d)
          unless last_over_time(lodestone_snapshot_age_seconds[1d]))
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} failed a snapshot, or has written none for a day"}
      - alert: LodestoneCoinsFenced
        expr: lodestone_fenced_coins > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} fenced coins"}
      - alert: LodestoneRepairStalled
        expr: lodestone_fractured_coins > 1000 and ignoring (result) rate(lodestone_fixes_total{result="pass"}[5m]) == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} fractured coins and accepts no fix"}
      - alert: LodestoneTicketsExpiring
        expr: >-
          rate(lodestone_fixes_total{result="ticket_expired"}[5m])
          > ignoring (result) 0.01 * rate(lodestone_fixes_total{result="pass"}[5m])
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of fixes reach {{ $labels.instance }} with expired tickets"}
      - alert: LodestoneSlowSync
        # The quantile is exact at this threshold, because a bucket ends there.
        expr: histogram_quantile(0.99, rate(lodestone_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of commits on {{ $labels.instance }} take more than 100 ms"}
      - alert: LodestoneOverloaded
        expr: rate(lodestone_refusals_total{reason="busy"}[5m]) > 1 or ignoring (reason) rate(lodestone_evicted_streams_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses requests because its queues are full"}
      - alert: LodestoneMinting
        # increase() misses the votes between a start and the first scrape.
        expr: >-
          increase(lodestone_mint_votes_total[10m]) > 0
          or (lodestone_mint_votes_total > 0 and on (instance) time() - process_start_time_seconds{job="lodestone"} < 600)
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has voted for new coins: confirm them with the issuer"}
      - alert: LodestoneRelayDegraded
        expr: up{job="lodestone-relay"} == 0 or lodestone_relay_ready == 0 or lodestone_relay_linked_servers < 19
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The relay {{ $labels.instance }} is down, not ready, or lacks links to many servers"}
      - alert: LodestoneRelayDisconnected
        # The relay itself may be no target.
        expr: lodestone_disconnected_relays > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} relays of {{ $labels.instance }} have lost their link to it"}
      - alert: LodestoneRelayCertificateExpiring
        expr: lodestone_relay_certificate_remaining_seconds < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of the relay {{ $labels.instance }} expires within a week"}
