#!/usr/bin/env bash
# An encrypted host with GOMEMLIMIT=512MiB exports 8 accounts at once, each under another passphrase. No client is slow, and no process fails.
# Each export must end within 60 s, and a refused one must leave its account open. CONTROL=1 exports them one after the other.
case_directory=$(dirname "$(realpath "$0")"); . "$case_directory/common.bash"; . "$case_directory/database.bash"
export_count=${EXPORT_COUNT:-8} pids=()
create_wallets payer; mint_coins payer "$export_count"
LODESTONE_PASSPHRASE=host-passphrase create_host host
LODESTONE_PASSPHRASE=host-passphrase GOMEMLIMIT=${LIMIT_MIB:-512}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for id in $(seq -f shop-%g "$export_count"); do create_hosted_wallet "$id" >/dev/null || exit 2; fund_hosted_wallet "$id" 1; done
export_account() { call_api "/wallets/$1/v1/backup" -d '{"passphrase":"own-passphrase"}' -o "$1.export" -w '%{http_code}' >"$1.status"; }
start_time=$SECONDS
for id in $(seq -f shop-%g "$export_count"); do
	export_account "$id" & pids+=($!)
	[ "${CONTROL:-0}" = 1 ] && wait $!
done
wait "${pids[@]}"; duration=$((SECONDS - start_time))
for id in $(seq -f shop-%g "$export_count"); do
	balance_status=$(call_api "/wallets/$id/v1/balance" -o /dev/null -w '%{http_code}')
	echo "$id: export $(cat "$id.status"), balance $balance_status"
	[ "$(cat "$id.status")" = 200 ] || [ "$balance_status" = 200 ] || closed_id=$id
done
[ -z "${closed_id:-}" ] || fail "after $duration s, $closed_id is closed, although its export answered $(cat "$closed_id.status") $(cat "$closed_id.export")"
[ $duration -le 60 ] || fail "the exports took $duration s"
echo "PASS: the exports took $duration s"
