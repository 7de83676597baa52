# Run with: promtool test rules deploy/testdata/host-alerts_test.yml
rule_files: [../host-alerts.yml]
tests:
  - name: a failover, rare errors and a repair in progress raise no alert
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone-host", host="main", instance="a"}', values: 1x90}
      - {series: 'up{job="lodestone-host", host="main", instance="b"}', values: 1x90}
      - {series: 'lodestone_wallet_ready{host="main", instance="a"}', values: 1x80 0x9}
      - {series: 'lodestone_wallet_ready{host="main", instance="b"}', values: 0x80 1x9}
      - {series: 'lodestone_wallet_open_gaps{host="main", instance="a"}', values: 0x90}
      - {series: 'lodestone_wallet_damaged_wallets{host="main", instance="a"}', values: 0x90}
      - {series: 'lodestone_wallet_tokens_suspended{host="main", instance="a"}', values: 0x90}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/send", code="ok"}', values: 0+100x90}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/send", code="busy"}', values: 0+2x90}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/send", code="unavailable"}', values: 0x80 100+100x9}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="b", route="/wallets/{wallet}/v1/send", code="unavailable"}', values: 0+100x80 8000x9}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/receive", code="spent"}', values: 0+100x90}
      - {series: 'lodestone_wallet_request_duration_seconds_bucket{host="main", instance="a", route="/v1/receive", le="2.048"}', values: 0+995x90}
      - {series: 'lodestone_wallet_request_duration_seconds_bucket{host="main", instance="a", route="/v1/receive", le="4.096"}', values: 0+1000x90}
      - {series: 'lodestone_wallet_request_duration_seconds_bucket{host="main", instance="a", route="/v1/receive", le="+Inf"}', values: 0+1000x90}
      - {series: 'lodestone_wallet_suspect_coins{host="main", instance="a"}', values: 9000-10x90}
      - {series: 'lodestone_wallet_undelivered_events{host="main", instance="a"}', values: 5x90}
      - {series: 'lodestone_wallet_webhook_attempts_total{host="main", instance="a", result="ok"}', values: 0+9x90}
    promql_expr_test:
      # At 70m, the standby b has answered unavailable for longer than LodestoneHostReadsFailing waits.
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []
  - name: both daemons of one host stand by while another host serves
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone-host", host="main", instance="a"}', values: 1x30}
      - {series: 'up{job="lodestone-host", host="main", instance="b"}', values: 1x30}
      - {series: 'lodestone_wallet_ready{host="main", instance="a"}', values: 0x30}
      - {series: 'lodestone_wallet_ready{host="main", instance="b"}', values: 0x30}
      - {series: 'up{job="lodestone-host", host="other", instance="c"}', values: 1x30}
      - {series: 'lodestone_wallet_ready{host="other", instance="c"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostUnavailable"}', value: 1}
  - name: the only daemon is down
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone-host", host="main", instance="a"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostUnavailable"}', value: 1}
          - {labels: '{alertname="LodestoneHostDaemonDown"}', value: 1}
  - name: the standby is down
    interval: 1m
    input_series:
      - {series: 'up{job="lodestone-host", host="main", instance="a"}', values: 1x30}
      - {series: 'lodestone_wallet_ready{host="main", instance="a"}', values: 1x30}
      - {series: 'up{job="lodestone-host", host="main", instance="b"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostDaemonDown"}', value: 1}
  - name: a daemon keeps losing its lease
    interval: 1m
    input_series:
      - &target {series: 'up{job="lodestone-host", host="healthy", instance="z"}', values: 1x120}
      - &ready {series: 'lodestone_wallet_ready{host="healthy", instance="z"}', values: 1x120}
      - {series: 'lodestone_wallet_ready{host="main", instance="a"}', values: 1x24 0 1 0 1 0 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostUnstable"}', value: 1}
  - name: a daemon keeps restarting
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'process_start_time_seconds{job="lodestone-host", instance="a"}', values: 0+60x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostUnstable"}', value: 1}
  - name: lost commits and damage
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'lodestone_wallet_tokens_suspended{host="main", instance="a"}', values: 1x30}
      - {series: 'lodestone_wallet_open_gaps{host="main", instance="a"}', values: 7x30}
      - {series: 'lodestone_wallet_damaged_wallets{host="main", instance="a"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostTokensSuspended"}', value: 1}
          - {labels: '{alertname="LodestoneHostGapOpen"}', value: 1}
          - {labels: '{alertname="LodestoneHostDamaged"}', value: 1}
  - name: few payments fail beside many other requests
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/balance", code="ok"}', values: 0+1000x30}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/send", code="ok"}', values: 0+9x30}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/receive", code="no_quorum"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostRequestsFailing"}', value: 1}
  - name: transfers do not finish
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/transfer", code="transfer_unfinished"}', values: 0+9x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostRequestsFailing"}', value: 1}
  - name: the ready daemon cannot read
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'lodestone_wallet_ready{host="main", instance="a"}', values: 1x30}
      - {series: 'lodestone_wallet_requests_total{host="main", instance="a", route="/wallets/{wallet}/v1/send", code="unavailable"}', values: 0+9x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostReadsFailing"}', value: 1}
  - name: 2% of the receives are slow
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'lodestone_wallet_request_duration_seconds_bucket{host="main", instance="a", route="/v1/receive", le="2.048"}', values: 0+980x30}
      - {series: 'lodestone_wallet_request_duration_seconds_bucket{host="main", instance="a", route="/v1/receive", le="4.096"}', values: 0+1000x30}
      - {series: 'lodestone_wallet_request_duration_seconds_bucket{host="main", instance="a", route="/v1/receive", le="+Inf"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostSlow"}', value: 1}
  - name: coins stay suspect
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'lodestone_wallet_suspect_coins{host="main", instance="a"}', values: 50x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="LodestoneHostRepairStalled"}', value: 1}
  - name: the receiver fails
    interval: 1m
    input_series:
      - *target
      - *ready
      - {series: 'lodestone_wallet_undelivered_events{host="main", instance="a"}', values: 1+1x30}
      - {series: 'lodestone_wallet_webhook_attempts_total{host="main", instance="a", result="ok"}', values: 4x30}
      - {series: 'lodestone_wallet_webhook_attempts_total{host="main", instance="a", result="failed"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LodestoneHostWebhookStalled"}', value: 1}
  - name: no daemon is a target
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="LodestoneHostUnavailable"}', value: 1}]
