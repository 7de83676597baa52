#!/usr/bin/env bash
# 30 hosted wallets open 200 event streams each. Each may be refused with a 503, but a host with GOMEMLIMIT=128MiB must stay near that limit.
# It needs a descriptor limit of 16,384. CONTROL=1 asks for the balance instead.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=128 route=events; [ "${CONTROL:-0}" = 1 ] && route=balance
ulimit -n 16384 || exit 2
create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for id in shop-{1..30}; do create_hosted_wallet "$id" >/dev/null || exit 2; done
statuses=$(python3 "$support_directory/open_requests.py" "$daemon_url" "$admin_token" GET 200 15 /wallets/shop-{1..30}/v1/$route) || exit 2
peak_mib=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status")
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ "$peak_mib" -le $((limit_mib + 32)) ] || fail "peak resident size $peak_mib MiB with a limit of $limit_mib MiB; statuses $statuses"
echo "PASS: peak resident size $peak_mib MiB with a limit of $limit_mib MiB; statuses $statuses"
