# The alert rules and the dashboard need these job names.
global: {scrape_interval: 5s, evaluation_interval: 15s}
rule_files: [alerts.yml, host-alerts.yml]
scrape_configs:
  - job_name: lodestone
    static_configs:
      - targets: [
          server-00:7402, server-01:7402, server-02:7402, server-03:7402, server-04:7402, server-05:7402,
          server-06:7402, server-07:7402, server-08:7402, server-09:7402, server-10:7402, server-11:7402,
          server-12:7402, server-13:7402, server-14:7402, server-15:7402, server-16:7402, server-17:7402,
          server-18:7402, server-19:7402, server-20:7402, server-21:7402, server-22:7402, server-23:7402,
          server-24:7402
        ]
  - job_name: lodestone-fleet
    metrics_path: /metrics/fleet
    scrape_interval: 10s
    static_configs:
      - targets: [server-00:7402, server-01:7402]
  - job_name: lodestone-relay
    static_configs:
      - targets: [relay:7402]
  - job_name: lodestone-host
    scheme: https
    tls_config: {ca_file: /etc/lodestone/tls.crt}
    authorization: {credentials_file: /etc/lodestone/metrics.token}
    static_configs:
      - targets: [host-a:7480, host-b:7480]
        labels: {host: main} # The daemons of one host share this label.
