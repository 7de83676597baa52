# 25 servers, a relay, and a host with a standby on one machine, for development and staging.
# All keys are on that machine, so this fleet must hold no real money. docs/deployment.md has the commands.
name: lodestone

x-lodestone: &lodestone
  image: lodestone:local
  pull_policy: never
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: {nofile: 65536, core: 1}
  restart: unless-stopped
  depends_on:
    setup: {condition: service_completed_successfully}

x-status-check: &status-check
  test: [CMD, curl, --silent, --fail, --noproxy, "*", "http://127.0.0.1:7402/readyz"]
  interval: 5s
  start_period: 2m

x-server: &server
  <<: *lodestone
  entrypoint: [lodestone, server, run, --json, --listen-host, 0.0.0.0]
  volumes: ["fleet:/var/lib/lodestone"]
  healthcheck: *status-check

x-host: &host
  <<: *lodestone
  entrypoint:
    - lodestone
    - wallet
    - serve
    - --json
    - --listen=0.0.0.0:7480
    - --allow-host=host-a,host-b
    - --tls-cert=/etc/lodestone/tls.crt
    - --tls-key=/etc/lodestone/tls.key
    - --token-file=/etc/lodestone/api.token
    - --metrics-token-file=/etc/lodestone/metrics.token
    - --backup-token-file=/etc/lodestone/backup.token
    - --database=postgres://lodestone@postgres/lodestone
    - --database-password-file=/etc/lodestone/database.password
  volumes: ["host:/var/lib/lodestone-host", "secrets:/etc/lodestone:ro"]
  stop_grace_period: 30s
  # A standby is healthy. Clients use /readyz to find the active daemon.
  healthcheck:
    test: [CMD, curl, --silent, --fail, --noproxy, "*", --cacert, /etc/lodestone/tls.crt, "https://localhost:7480/healthz"]
    interval: 5s
  depends_on:
    host-setup: {condition: service_completed_successfully}

services:
  setup:
    <<: *lodestone
    build: ../..
    restart: "no"
    depends_on: {}
    entrypoint: [sh, /setup/create-fleet.sh]
    volumes:
      - ./setup:/setup:ro
      - fleet:/var/lib/lodestone
      - relay:/var/lib/lodestone-relay
      - secrets:/etc/lodestone

  server-00: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-00], ports: ["127.0.0.1:7402:7402"]}
  server-01: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-01]}
  server-02: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-02]}
  server-03: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-03]}
  server-04: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-04]}
  server-05: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-05]}
  server-06: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-06]}
  server-07: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-07]}
  server-08: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-08]}
  server-09: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-09]}
  server-10: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-10]}
  server-11: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-11]}
  server-12: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-12]}
  server-13: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-13]}
  server-14: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-14]}
  server-15: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-15]}
  server-16: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-16]}
  server-17: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-17]}
  server-18: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-18]}
  server-19: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-19]}
  server-20: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-20]}
  server-21: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-21]}
  server-22: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-22]}
  server-23: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-23]}
  server-24: {<<: *server, command: [--dir, /var/lib/lodestone/fleet/server-24]}

  relay:
    <<: *lodestone
    command: [relay, run, --json, --listen-host, 0.0.0.0, --dir, /var/lib/lodestone-relay]
    volumes: ["relay:/var/lib/lodestone-relay"]
    healthcheck: *status-check
    networks:
      default: {ipv4_address: 172.30.74.2} # Its certificate has this address.

  postgres:
    image: postgres:15
    restart: unless-stopped
    environment:
      POSTGRES_USER: lodestone
      POSTGRES_PASSWORD_FILE: /etc/lodestone/database.password
      POSTGRES_INITDB_ARGS: --data-checksums
    volumes: ["postgres:/var/lib/postgresql/data", "secrets:/etc/lodestone:ro"]
    healthcheck:
      test: [CMD, pg_isready, --host, 127.0.0.1, --username, lodestone]
      interval: 2s
      start_period: 1m
    depends_on:
      setup: {condition: service_completed_successfully}

  host-setup:
    <<: *lodestone
    restart: "no"
    entrypoint: [sh, /setup/create-host.sh]
    volumes: ["./setup:/setup:ro", "host:/var/lib/lodestone-host", "secrets:/etc/lodestone:ro"]
    depends_on:
      postgres: {condition: service_healthy}

  host-a: {<<: *host, command: [--dir, /var/lib/lodestone-host/a], ports: ["127.0.0.1:7480:7480"]}
  host-b: {<<: *host, command: [--dir, /var/lib/lodestone-host/b], ports: ["127.0.0.1:7481:7480"]}

  prometheus:
    image: prom/prometheus:v2.42.0
    profiles: [monitoring]
    restart: unless-stopped
    command: [--config.file=/etc/prometheus/prometheus.yml, --storage.tsdb.path=/prometheus]
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../alerts.yml:/etc/prometheus/alerts.yml:ro
      - ../host-alerts.yml:/etc/prometheus/host-alerts.yml:ro
      - prometheus:/prometheus
      - secrets:/etc/lodestone:ro
    group_add: ["65532"] # The group can read metrics.token, and no other token or key.
    ports: ["127.0.0.1:9090:9090"]
    depends_on:
      setup: {condition: service_completed_successfully}

  grafana:
    image: grafana/grafana:11.6.0
    profiles: [monitoring]
    restart: unless-stopped
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_SECURITY_DISABLE_INITIAL_ADMIN_CREATION: "true"
    volumes:
      - ./grafana:/etc/grafana/provisioning:ro
      - ../grafana-dashboard.json:/var/lib/grafana-dashboards/lodestone.json:ro
    ports: ["127.0.0.1:3000:3000"]

networks:
  default:
    ipam:
      config: [{subnet: 172.30.74.0/24, ip_range: 172.30.74.128/25}]

volumes:
  fleet: {}
  relay: {}
  host: {}
  secrets: {}
  postgres: {}
  prometheus: {}
