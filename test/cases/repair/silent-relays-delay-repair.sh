#!/usr/bin/env bash
# Server 0 has no peer link to servers 14 to 24, so its relays are 1 to 13. A host's packets to servers 1 to SILENT_COUNT are dropped; it reaches all others.
# Server 0 returns with an empty disk. Expected: the host's 20 running wallets repair it within REPAIR_TIMEOUT seconds, through the other relays.
# CONTROL=1 drops the host's packets to as many of the last relays instead. Needs root and nft.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
silent_count=${SILENT_COUNT:-4} repair_timeout=${REPAIR_TIMEOUT:-60} wallet_count=20
first_silent=1; is_control && first_silent=$((14 - silent_count))
run_setup fleet down --dir fleet; rm -rf fleet
# Server N has the address 127.0.1.(N+10). The group ID tells nft which process sends a packet.
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '127.0.1.%g' 10 34)"
start_in_group() { setpriv --regid "$1" --clear-groups "$lodestone" server run --dir "$(get_server_directory "$2")" 2>>"server-$2.log" & }
for index in $(seq 13); do start_in_group 0 "$index"; done
for index in $(seq 14 24); do start_in_group 7002 "$index"; done
start_in_group 7001 0; target_pid=$!
wait_for_servers $(seq 0 24)
get_fractured_count() { curl -s --noproxy '*' "http://$(get_status_address 0)/metrics" | sed -n 's/^lodestone_fractured_coins //p'; }
is_healed() { [ "$(get_fractured_count)" = 0 ]; }
create_wallets payer; mint_coins payer $wallet_count
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
printf '#!/bin/sh\nexec setpriv --regid 7003 --clear-groups "%s" "$@"\n' "$lodestone" >host-command; chmod +x host-command
lodestone=./host-command start_daemon host
for index in $(seq $wallet_count); do
	send_payment payer 1 "payment-$index"
	call_api /v1/wallets --fail -d "{\"id\":\"w$index\"}" >/dev/null || abort_case "wallet w$index was not created"
	call_api "/wallets/w$index/v1/receive" --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary "@payment-$index" >/dev/null ||
		abort_case "wallet w$index did not save its coin"
done
sleep 10
kill $target_pid; wait $target_pid; rm -r "$(get_server_directory 0)/data"
nft -f - <<RULES || abort_case "nft refuses the rules"
table ip partition { chain output { type filter hook output priority 0
	meta skgid 7001 ip daddr 127.0.1.24-127.0.1.34 tcp dport 7401 drop
	meta skgid 7002 ip daddr 127.0.1.10 tcp dport 7401 drop
	meta skgid 7003 ip daddr 127.0.1.$((first_silent + 10))-127.0.1.$((first_silent + silent_count + 9)) meta mark set 1
}; chain input { type filter hook input priority 0; meta mark 1 drop; }; }
RULES
start_in_group 7001 0; wait_for_servers 0; start_time=$SECONDS
if wait_until "$repair_timeout" is_healed; then
	# The fixes can arrive during the catch-up, so only their count shows that the wipe fractured the coins.
	fix_count=$(curl -s --noproxy '*' "http://$(get_status_address 0)/metrics" | sed -n 's/^lodestone_fixes_total{result="pass"} //p')
	((${fix_count:-0} >= wallet_count)) || abort_case "server 0 has installed ${fix_count:-0} fixes after its wipe, expected $wallet_count"
	echo "PASS: all $wallet_count coins were repaired within $((SECONDS - start_time)) s"; exit 0
fi
unrepaired_count=$(get_fractured_count)
if [ -n "${MEASURE_SECONDS:-}" ]; then wait_until "$MEASURE_SECONDS" is_healed; echo "after $((SECONDS - start_time)) s, $(get_fractured_count) coins are fractured"; fi
fail "$unrepaired_count of $wallet_count coins are fractured after $repair_timeout s, although the host reaches $((25 - silent_count)) servers and $((13 - silent_count)) relays"
