#!/usr/bin/env bash
# A wallet has sent all its coins, so it has no key coin, and server 7 is wiped. Another wallet sends each relay 300 ticket
# requests under its public key, and no fix. Expected: `wallet repair` succeeds in half the life of those tickets.
# CONTROL=1 sends no such request.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/raw_wallet.bash"
built_wallet=$(build_raw_wallet hold_keyless_repairs.go) || { echo "ERROR: hold_keyless_repairs.go was not built"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
mv "$built_wallet" rawwallet; rm -r "$(dirname "$built_wallet")"
count_collections() { curl -s --noproxy '*' --max-time 10 "http://$(get_status_address 24)/metrics" | awk '$1 == "lodestone_requests_total{operation=\"collect\"}" { count = $2 } END { printf "%d", count }'; }
has_full_relay() { [ "$(count_collections)" -ge 256 ]; }
create_wallets payer; mint_coins payer 5; send_payment payer 1 payment; send_payment payer 4 unclaimed
stop_servers 7; rm -r "$(get_server_directory 7)/data"; start_servers 7; wait_for_servers 7
if ! is_control; then
	./rawwallet & wallet_pid=$!
	wait_until 60 has_full_relay || abort_case "server 24 has had $(count_collections) ticket requests, expected at least 256"
fi
start_time=$SECONDS
"$lodestone" wallet repair --dir payer --timeout 15s >repair.log 2>&1; exit_code=$?
cat repair.log
is_control || kill -0 "$wallet_pid" || abort_case "the raw wallet has exited"
[ $exit_code = 0 ] || fail "wallet repair exits $exit_code after $((SECONDS - start_time)) s, expected 0"
echo "PASS: wallet repair took $((SECONDS - start_time)) s"
