#!/usr/bin/env bash
# A dump is restored after two restarts of the active daemon. The operator starts one daemon, finishes "Lost commits" of docs/hosts.md,
# and then starts the standby. Expected: one loss begins one gap, so the tokens keep working. CONTROL=1 leaves out the restarts.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/postgres.bash"
start_database
run_database_program() { "$postgres_programs/$1" -h "$directory/postgres" -p 5441 -U postgres "${@:2}" || report_error "$1 failed"; }
call_setup() { call_api "$@" --fail-with-body >setup.log || report_error "$1 failed: $(cat setup.log)"; }
start_active_daemon() {
	start_daemon active --database "$database_url" --mint-key fleet/mint-key.toml
	wait_until 60 is_ready || report_error "the daemon is not ready"
}
start_standby() {
	"$lodestone" wallet serve --dir standby --database "$database_url" --listen 127.0.0.1:7481 2>>standby.log >/dev/null & standby_pid=$!
}
get_token_answer() { daemon_token=$wallet_token call_api /wallets/alice/v1/balance | jq -r '.code // "ok"'; }
run_setup wallet init --hosted --dir active --fleet fleet/fleet.toml
run_setup wallet move-to-database --dir active --database "$database_url"
start_active_daemon; copy_host_directory active standby
call_setup /v1/wallets -d '{"id":"alice"}'; wallet_token=$(jq -r .token setup.log)
call_setup /v1/wallets/alice/mint -H 'Idempotency-Key: funding' -d '{"amount":5}'
run_database_program pg_dump -Fc -f dump lodestone
[ "${CONTROL:-0}" = 1 ] || for _ in 1 2; do stop_daemon; start_active_daemon; done
start_standby
call_setup /wallets/alice/v1/send -H 'Idempotency-Key: forgotten' -d '{"amount":1}'
sleep 3; kill "$standby_pid"; wait "$standby_pid"; stop_daemon

run_database_program pg_restore --clean -d lodestone dump
start_active_daemon
call_setup /v1/host/gap; restore_id=$(jq -r .restore_id setup.log)
call_setup /v1/host/gap/resume-tokens -d "{\"restore_id\":\"$restore_id\",\"has_all_wallets\":true}"
call_setup /v1/host/rotate -d '{"restored":true}'
call_setup /v1/host/gap/acknowledge -d "{\"restore_id\":\"$restore_id\"}"
[ "$(get_token_answer)" = ok ] || report_error "the token does not work after the procedure"

start_standby; sleep 5
wait_until 10 is_ready || daemon_url=http://127.0.0.1:7481
answer=$(get_token_answer)
[ "$answer" = ok ] ||
	fail "no commit was lost since the gap $restore_id was acknowledged, but the token gets $answer, and the host has $(call_api /v1/host/gap)"
echo "PASS: the standby began no second gap"
