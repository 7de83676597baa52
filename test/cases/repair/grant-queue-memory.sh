#!/usr/bin/env bash
# A wallet with 300 coins sends server 5 about 7 MB/s of polls whose Pending alternates between all servers and none,
# and 1,500 ticket collections a second. Expected: the server's memory stays below MEMORY_LIMIT_MIB; its heap limit is 1 GiB.
# CONTROL=1 sends the same traffic with a constant Pending.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/raw_wallet.bash"
built_wallet=$(build_raw_wallet poll_churn.go) || { echo "ERROR: poll_churn.go was not built"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
mv "$built_wallet" rawwallet; rm -r "$(dirname "$built_wallet")"
memory_limit_mib=${MEMORY_LIMIT_MIB:-1536} duration=${DURATION:-150}
get_metric() { curl -s --noproxy '*' --max-time 10 "http://$(get_status_address 5)/metrics" | awk -v name="$1" '$1 == name { printf "%d", $2 }'; }
server_pid=$(pgrep -f -- "server run --dir $directory/fleet/server-05") || { echo "ERROR: server 5 has no process"; exit 2; }
get_resident_mib() { awk '$1 == "VmRSS:" { print int($2 / 1024) }' "/proc/$server_pid/status" 2>/dev/null; }
create_wallets payer; mint_coins payer 300; send_payment payer 300 payment
./rawwallet -duration "${duration}s" -constant="$([ "${CONTROL:-0}" = 1 ] && echo true || echo false)" & wallet_pid=$!
start_time=$SECONDS peak_mib=0
while kill -0 $wallet_pid 2>/dev/null; do
	sleep 5; resident_mib=$(get_resident_mib); [ -n "$resident_mib" ] || fail "server 5 has exited after $((SECONDS - start_time)) s"
	queued_count=$(get_metric 'lodestone_queue_depth{queue="waiting_wallets"}'); peak_mib=$((resident_mib > peak_mib ? resident_mib : peak_mib))
	echo "$((SECONDS - start_time)) s: $resident_mib MiB resident, $queued_count queued grants"
	[ "$resident_mib" -le "$memory_limit_mib" ] ||
		fail "server 5 has $resident_mib MiB resident and $queued_count queued grants after $((SECONDS - start_time)) s; 301 subscriptions need at most 7,525"
done
[ "$(get_metric 'lodestone_requests_total{operation="poll"}')" != 0 ] && [ $((SECONDS - start_time)) -gt 10 ] || { echo "ERROR: the raw wallet sent no polls"; exit 2; }
echo "PASS: server 5 had at most $peak_mib MiB resident"
