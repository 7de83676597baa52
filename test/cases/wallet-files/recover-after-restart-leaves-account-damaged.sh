#!/usr/bin/env bash
# docs/accounts.md: "A damaged wallet answers data_damaged ... POST /v1/wallets with its ID and "recover": true replaces it."
# One bit flips in the row of an old, claimed send, whose repeat then answers data_damaged. The daemon restarts, and the administrator
# recovers the account. After that 200, the account and the host's backup must work. CONTROL=1 does not restart the daemon.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
call_setup() { call_api "$1" --fail-with-body -H "Idempotency-Key: $2" -d "$3" >setup.log || abort_case "$1 answered $(cat setup.log)"; }
repeat_send() { call_api /wallets/shop/v1/send -H 'Idempotency-Key: refund-100' -d '{"amount":1}' | jq -r '.code // "ok"'; }
create_host host; start_daemon host --mint-key fleet/mint-key.toml
call_setup /v1/wallets unused '{"id":"shop"}'; call_setup /v1/wallets/shop/mint funding '{"amount":300}'
create_wallets customer
for index in $(seq 200); do
	call_setup /wallets/shop/v1/send "refund-$index" '{"amount":1}'
	[ "$index" = 100 ] && send_id=$(jq .id setup.log)
	jq -r .payment setup.log >payment.txt; run_setup wallet receive payment.txt --dir customer
done
call_setup /wallets/shop/v1/check unused '{}'
stop_daemon
edit_database host/wallet.db "data[next(row[1] + len(row[2]) + 5 for row in rows if row[2][:5] == bytes([0, 0, 0, 0, 3]) and row[2].endswith(struct.pack('>Q', $send_id)))] ^= 1"
start_daemon host
[ "$(repeat_send)" = data_damaged ] || abort_case "the repeat does not meet the damage"
is_control || { stop_daemon; start_daemon host; }
call_setup /v1/wallets unused '{"id":"shop","recover":true}'
backup_status=$(daemon_token=$(cat host/backup.token) call_api /v1/backup -d '{}' -o host.backup -w '%{http_code}' 2>backup.log; echo " (curl exits $?)")
code=$(repeat_send); balance_code=$(call_api /wallets/shop/v1/balance | jq -r '.code // "ok"')
[ "$code" != data_damaged ] || fail "recover answered 200, and then the backup $backup_status, the repeat $code and the balance $balance_code"
echo "PASS: after recover, the backup answers $backup_status, the repeat $code and the balance $balance_code"
