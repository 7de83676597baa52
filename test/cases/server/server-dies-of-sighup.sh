#!/usr/bin/env bash
# restic/rest-server#80: an operator or logrotate sends SIGHUP to make the server reload.
# Expected: the server keeps serving, as `wallet serve` does, or ends in a way that deploy/lodestone.service restarts.
# For Restart=on-failure, systemd counts death by SIGHUP as a clean exit. CONTROL=1 sends SIGUSR1 instead.
support_directory=$(realpath "$(dirname "$0")/../support")
unit_path=$(realpath deploy/lodestone.service) || exit 2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
run_setup fleet down --dir fleet --server 7
env --default-signal=HUP "$lodestone" server run --dir fleet/server-07 --fleet fleet/fleet.toml --json 2>server.log & server_pid=$!
is_ready() { curl -sf --noproxy '*' --max-time 2 "http://$(get_status_address 7)/readyz" >/dev/null; }
wait_until 20 is_ready || { echo "ERROR: server 7 does not serve"; exit 2; }
if [ "${CONTROL:-}" = 1 ]; then kill -USR1 $server_pid; else kill -HUP $server_pid; fi
sleep 2
is_ready && { echo "PASS: the server still serves"; exit 0; }
wait $server_pid; exit_status=$?
grep -Eq '^(Restart=always|RestartForceExitStatus=.*HUP)' "$unit_path" && { echo "PASS: the unit restarts the server"; exit 0; }
case $exit_status in 0 | 129) fail "the server ended with status $exit_status (129 is SIGHUP), which $(grep '^Restart=' "$unit_path") does not restart" ;; esac
echo "PASS: the server exited with status $exit_status, which the unit restarts"
