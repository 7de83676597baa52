#!/usr/bin/env bash
# A daemon with GOMEMLIMIT=128MiB and a history of 20,000 sends gets 60 backup requests whose clients read nothing for 20 s.
# Each may be refused with a 503, but the daemon must stay near its limit. CONTROL=1 sends 3 requests.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/large_history.bash"
limit_mib=128 request_count=60; [ "${CONTROL:-0}" = 1 ] && request_count=3
create_wallets shop; for _ in 1 2 3 4; do mint_coins shop 5000; done
GOMEMLIMIT=${limit_mib}MiB start_daemon shop
grow_history 20000
get_peak_mib() { awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status"; }
echo "peak before the backups: $(get_peak_mib) MiB"
statuses=$(python3 "$support_directory/open_requests.py" "$daemon_url" "$(cat shop/backup.token)" POST $request_count 20 /v1/backup) || exit 2
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ "$(get_peak_mib)" -le $((limit_mib + 32)) ] || fail "peak resident size $(get_peak_mib) MiB with a limit of $limit_mib MiB; statuses $statuses"
echo "PASS: peak resident size $(get_peak_mib) MiB with a limit of $limit_mib MiB; statuses $statuses"
