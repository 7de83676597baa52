#!/usr/bin/env bash
# One bit of one AN flips on server 0. The running wallet notices that, and sends a fix, which the server answers with `pass`.
# Expected: the server has the right AN afterwards. CONTROL=1 wipes the server instead. Run it from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client corrupt_number.go
flip_number_bits() { ./client fleet/fleet.toml fleet/server-00/data injector-runtime "$1"; }
get_fix_count() { curl -s --noproxy '*' "http://$(get_status_address 0)/metrics" | sed -n 's/^lodestone_fixes_total{result="pass"} //p'; }
has_fix() { [ "$(get_fix_count)" != 0 ]; }
create_wallets owner payer; mint_coins owner 1; mint_coins payer 1; send_payment payer 1 payment
sleep 2; stop_servers 0
expected_byte=$(flip_number_bits 1) || abort_case "the injector failed"
is_control && rm -rf fleet/server-00/data
start_servers 0
start_daemon owner
call_api /v1/receive -H 'Idempotency-Key: order-1' -H 'Content-Type: application/json' -d "$(jq -Rs '{payment: .}' payment)" >receive.json
wait_until 30 has_fix || abort_case "server 0 received no fix in 30 s: $(cat receive.json)"
sleep 2; stop_daemon
"$lodestone" wallet repair --dir owner; repair_exit_code=$?
"$lodestone" wallet check --dir owner; check_exit_code=$?
fix_count=$(get_fix_count); stop_servers 0
stored_byte=$(flip_number_bits 0) || abort_case "the injector failed"
start_servers 0; stop_servers $(seq 14 24)
"$lodestone" wallet rotate --coins 0 --dir owner --timeout 8s; rotate_exit_code=$?
summary="server 0 passed $fix_count fixes, repair exits $repair_exit_code and check $check_exit_code; the AN starts with $stored_byte, and a transfer on 14 servers exits $rotate_exit_code"
[ "$stored_byte" = "$expected_byte" ] || fail "$summary; expected $expected_byte and 0"
echo "PASS: $summary"
