apiVersion: 1
providers:
  - {name: lodestone, type: file, options: {path: /var/lib/grafana-dashboards}}
