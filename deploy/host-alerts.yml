# Prometheus alert rules for the daemons of 'wallet serve', scraped under the job name "lodestone-host".
# With several hosts, give the daemons of each one the same label "host". docs/deployment.md has the response to each alert.
groups:
  - name: lodestone-host
    rules:
      - alert: LodestoneHostUnavailable
        # Service discovery drops the targets of deleted pods.
        expr: >-
          (group by (host) (up{job="lodestone-host"}) unless on (host) lodestone_wallet_ready == 1)
          or absent(up{job="lodestone-host"})
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No daemon of the host {{ $labels.host }} serves"}
      - alert: LodestoneHostDaemonDown
        expr: up{job="lodestone-host"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer, so it cannot take over"}
      - alert: LodestoneHostUnstable
        expr: changes(process_start_time_seconds{job="lodestone-host"}[15m]) > 3 or changes(lodestone_wallet_ready[15m]) > 3
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} keeps restarting, or losing its lease"}
      - alert: LodestoneHostTokensSuspended
        expr: lodestone_wallet_tokens_suspended == 1
        labels: {severity: page}
        annotations: {summary: "The database of {{ $labels.instance }} may have lost commits, so the wallets' tokens are refused"}
      - alert: LodestoneHostGapOpen
        expr: lodestone_wallet_open_gaps > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} wallets of {{ $labels.instance }} may have forgotten operations"}
      - alert: LodestoneHostDamaged
        expr: lodestone_wallet_damaged_wallets > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} wallets of {{ $labels.instance }} have damaged data"}
      - alert: LodestoneHostRequestsFailing
        # Probes and scrapes always succeed, and would hide the failures of a host with few payments.
        expr: >-
          sum by (host) (rate(lodestone_wallet_requests_total{route=~".*/v1/(send|receive|cancel|transfer)",
          code=~"no_quorum|timeout|busy|result_unavailable|transfer_unfinished|internal|storage_failed|data_damaged"}[5m]))
          / sum by (host) (rate(lodestone_wallet_requests_total{route=~".*/v1/(send|receive|cancel|transfer)",
          code!="unavailable"}[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of the payments of the host {{ $labels.host }} fail"}
      - alert: LodestoneHostReadsFailing
        # A standby gives that answer too, so only a daemon that has served throughout counts.
        expr: >-
          sum by (host, instance) (rate(lodestone_wallet_requests_total{route=~".+", code=~"unavailable"}[5m])) > 0
          and on (host, instance) min_over_time(lodestone_wallet_ready[6m]) == 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds the lease, but its reads of the database fail"}
      - alert: LodestoneHostSlow
        # The quantile is exact at this threshold, because a bucket ends there.
        expr: >-
          histogram_quantile(0.99, sum by (host, le)
          (rate(lodestone_wallet_request_duration_seconds_bucket{route=~".*/v1/(receive|transfer)"}[5m]))) > 2.048
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of the receives and transfers of the host {{ $labels.host }} take more than 2 s"}
      - alert: LodestoneHostRepairStalled
        expr: lodestone_wallet_suspect_coins > 0 and delta(lodestone_wallet_suspect_coins[15m]) >= 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} coins of {{ $labels.instance }} do not pass on every server, and the number does not fall"}
      - alert: LodestoneHostWebhookStalled
        expr: >-
          lodestone_wallet_undelivered_events > 0
          unless ignoring (result) rate(lodestone_wallet_webhook_attempts_total{result="ok"}[5m]) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "The webhook's receiver confirms none of the {{ $value }} events of {{ $labels.instance }}"}
