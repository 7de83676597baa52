#!/usr/bin/env bash
# Six servers are down. Four wallets of a host with GOMEMLIMIT=128MiB get payments of 248 coins that 19 servers cannot decide, each until it is refused.
# Expected: the daemon's resident size stays near the limit. CONTROL=1 leaves the coins decidable.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/undecidable.bash"
. "$support_directory/common.bash"; . "$support_directory/faults.bash"; . "$support_directory/database.bash"
limit_mib=128 payment_count=30 coin_count=$((4 * 30 * 248))
create_wallets payer; run_setup mint $coin_count --dir payer --key fleet/mint-key.toml --yes --timeout 10m; send_payment payer $coin_count coins.txt; create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host || abort_case "the host did not start"
tenants=(); for index in {1..4}; do tenants+=("tenant$index:$(create_hosted_wallet "tenant$index")"); done
stop_servers $(seq 19 24); is_control || make_undecidable coins.txt
python3 "$support_directory/post_undecidable_payments.py" "${daemon_url##*:}" coins.txt $payment_count 248 "${tenants[@]}" || abort_case "the client failed"
sleep 10
is_control || [ "$(call_api /wallets/tenant1/v1/balance | jq '.owned == 0 and .incoming > 0')" = true ] || abort_case "the coins are not pending"
peak_mib=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status")
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ "$peak_mib" -le $((limit_mib + 32)) ] || fail "peak resident size $peak_mib MiB with a limit of $limit_mib MiB"
echo "PASS: peak resident size $peak_mib MiB"
