#!/bin/bash
# Restores a host of 20 wallets from a backup that predates their coins, while the old host rotates those coins.
# When the restore has finished, the new host must hold every coin. CONTROL=1 ends the rotations before the new host starts.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
wallet_count=20 coin_count=50
create_wallets payer; mint_coins payer $((wallet_count * coin_count))
run_setup wallet init --hosted --dir old-host --fleet fleet/fleet.toml
start_daemon old-host
old_url=$daemon_url old_token=$daemon_token
call_old_host() { daemon_url=$old_url daemon_token=$old_token call_api "$@" --fail >/dev/null || { echo "ERROR: $1 failed on the old host"; exit 2; }; }
for index in $(seq $wallet_count); do call_old_host /v1/wallets -d "{\"id\":\"user-$index\"}"; done
run_setup wallet backup host.backup --dir old-host
for index in $(seq $wallet_count); do
	send_payment payer $coin_count "payment-$index.txt"
	call_old_host "/wallets/user-$index/v1/receive" -H 'Idempotency-Key: funding' -H 'Content-Type: text/plain' --data-binary "@payment-$index.txt"
done
rotate_coins() {
	local round
	for round in $(seq 200); do [ -e stop ] && break; call_old_host "/wallets/user-$1/v1/rotate" -H "Idempotency-Key: $attempt-$round" -d '{}'; done
}
is_restored() { call_api /v1/host/balance >balance.json; [ "$(jq .restoring_count balance.json)" = 0 ]; }
for attempt in 1 2 3 4 5; do
	run_setup wallet restore --hosted host.backup --dir "new-host-$attempt"
	rm -f stop; rotation_pids=()
	for index in 1 2 3 4; do rotate_coins $index & rotation_pids+=($!); done
	sleep 0.3
	[ "${CONTROL:-0}" = 1 ] && { touch stop; wait "${rotation_pids[@]}"; }
	start_daemon "new-host-$attempt"
	wait_until 3 is_restored
	touch stop; wait "${rotation_pids[@]}"
	wait_until 60 is_restored || { echo "ERROR: the restore is unfinished 60 s after the last rotation"; exit 2; }
	for index in 1 2 3 4; do call_api "/wallets/user-$index/v1/check" -d '{}' >/dev/null; done
	is_restored; echo "attempt $attempt: $(cat balance.json)"
	[ "$(jq .owned balance.json)" = $((wallet_count * coin_count)) ] ||
		fail "the finished restore holds $(jq .owned balance.json) of $((wallet_count * coin_count)) coins, none of which was paid to anyone"
	stop_daemon
done
echo "PASS: 5 restores found all coins"
