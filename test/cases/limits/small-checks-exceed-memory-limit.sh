#!/usr/bin/env bash
# Four hosted wallets of 340 coins each get 250 concurrent checks, which is within the limit of 256 for a wallet. No process fails.
# Each may be refused with a 503, but a host with GOMEMLIMIT=256MiB must stay near that limit. CONTROL=1 uses 20 coins.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=256 coin_count=340; [ "${CONTROL:-0}" = 1 ] && coin_count=20
create_wallets payer; mint_coins payer $((4 * coin_count)); create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for id in shop-{1..4}; do create_hosted_wallet "$id" >/dev/null || exit 2; fund_hosted_wallet "$id" $coin_count; done
statuses=$(python3 "$support_directory/open_requests.py" "$daemon_url" "$admin_token" POST 250 0 /wallets/shop-{1..4}/v1/check) || exit 2
peak_mib=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status")
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ "$peak_mib" -le $((limit_mib + 32)) ] || fail "peak resident size $peak_mib MiB with a limit of $limit_mib MiB; statuses $statuses"
echo "PASS: peak resident size $peak_mib MiB with a limit of $limit_mib MiB; statuses $statuses"
