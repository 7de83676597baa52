#!/usr/bin/env bash
# Servers 19 to 24 are down, and one tenant of a host has received one payment of COIN_COUNT coins that only those servers can decide.
# Another tenant receives a valid payment of 40 coins during a fault of 15 s: the peer links are cut, and the host reaches only 18 servers.
# Expected: that payment is saved within 45 s of the fault's end. CONTROL=1 leaves out the first tenant's payment. Needs root and nft.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/undecidable.bash"
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"; . "$support_directory/database.bash"
coin_count=${COIN_COUNT:-64000} save_timeout=${SAVE_TIMEOUT:-45}
run_setup fleet down --dir fleet; rm -rf fleet
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '127.0.1.%g' 10 34)"
server_pids=(); for index in {0..24}; do run_server "$index"; server_pids+=("$server_pid"); done; wait_for_servers {0..24}
create_wallets payer; run_setup mint $((coin_count + 40)) --dir payer --key fleet/mint-key.toml --yes --timeout 5m
send_payment payer "$coin_count" payment.txt; send_payment payer 40 valid.txt
kill "${server_pids[@]:19}"; wait "${server_pids[@]:19}"
create_host host; start_daemon host || abort_case "the host did not start"
create_hosted_wallet other >/dev/null; create_hosted_wallet shop >/dev/null
post_payment() { call_api "/wallets/$1/v1/receive?timeout_ms=1000" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary "@$2" | jq -c '{code}'; }
is_saved() { [ "$(call_api /wallets/shop/v1/balance | jq .owned)" = 40 ]; }
if ! is_control; then
	make_undecidable payment.txt; post_payment other payment.txt; sleep "${SETTLE_TIME:-160}"
	[ "$(call_api /wallets/other/v1/balance | jq .incoming)" = "$coin_count" ] || abort_case "the first tenant's coins are not pending"
fi
nft -f - <<RULES || abort_case "nft refuses the rules"
table ip partition { chain input { type filter hook input priority 0
	tcp dport 7401 drop
	ip daddr 127.0.1.28 th dport 7400 drop
}
}
RULES
post_payment shop valid.txt; sleep "${FAULT_TIME:-15}"
is_saved && abort_case "the payment was saved during the fault"
nft delete table ip partition; start_time=$SECONDS
wait_until "$save_timeout" is_saved && { echo "PASS: the payment was saved $((SECONDS - start_time)) s after the fault"; exit 0; }
if [ -n "${MEASURE_SECONDS:-}" ]; then wait_until "$MEASURE_SECONDS" is_saved; echo "after $((SECONDS - start_time)) s: $(call_api /wallets/shop/v1/balance)"; fi
fail "a valid payment of 40 coins is still pending $save_timeout s after the fault, with 19 servers serving"
