#!/bin/bash
# Reads a hosted wallet's history and balance during a host's restore, on a disk whose syncs take 300 ms.
# A history without restore_unfinished must sum to the balance. CONTROL=1 reads only after the restore has been synced.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
create_wallets payer; mint_coins payer 60; send_payment payer 60 payment.txt
run_setup wallet init --hosted --dir old-host --fleet fleet/fleet.toml
start_daemon old-host
call_api /v1/wallets -d '{"id":"shop"}' >/dev/null
run_setup wallet backup host.backup --dir old-host
call_api /wallets/shop/v1/receive -H 'Idempotency-Key: funding' -H 'Content-Type: text/plain' --data-binary @payment.txt --fail >/dev/null || { echo "ERROR: funding failed"; exit 2; }
stop_daemon
run_setup wallet restore --hosted host.backup --dir new-host
rm daemon.json
strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=300ms \
	"$lodestone" wallet serve --dir new-host --listen 127.0.0.1:0 --json >daemon.json 2>>daemon.log & daemon_pid=$!
wait_until 30 test -s daemon.json || { echo "ERROR: the restored host did not start"; exit 2; }
daemon_url=$(jq -r .url daemon.json) daemon_token=$(cat new-host/api.token)
[ "${CONTROL:-0}" = 1 ] && sleep 8
for _ in $(seq 2000); do
	call_api /wallets/shop/v1/history >history.json
	grep -q '"restore_unfinished":true' history.json || break
done
history_sum=$(jq '[.operations[].balance_change] | add // 0' history.json)
owned_count=$(call_api /wallets/shop/v1/balance | jq .owned)
echo "first history without restore_unfinished: $(cut -c 1-200 history.json)"
sleep 3
echo "sum 3 s later: $(call_api /wallets/shop/v1/history | jq '[.operations[].balance_change] | add // 0')"
[ "$history_sum" = "$owned_count" ] || fail "a history without restore_unfinished sums to $history_sum, and the balance is $owned_count"
echo "PASS: the history sums to the balance of $owned_count"
