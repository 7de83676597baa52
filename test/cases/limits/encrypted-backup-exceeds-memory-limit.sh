#!/usr/bin/env bash
# docs/daemon.md: the daemon follows GOMEMLIMIT, and a passphrase needs 128 MiB. The daemon of an empty encrypted wallet, with
# GOMEMLIMIT=192MiB, gets three backup requests, one after the other. It must stay near that limit. CONTROL=1 asks for the balance instead.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=192 request=(/v1/backup -X POST); [ "${CONTROL:-0}" = 1 ] && request=(/v1/balance)
export LODESTONE_PASSPHRASE='passphrase of the shop'
create_wallets shop
GOMEMLIMIT=${limit_mib}MiB start_daemon shop || { echo "ERROR: the daemon did not start"; exit 2; }
for _ in 1 2 3; do
	sleep 3
	call_api "${request[@]}" --fail -o /dev/null || { echo "ERROR: ${request[0]} failed"; exit 2; }
	peak_mib=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status"); echo "peak so far: $peak_mib MiB"
done
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ $peak_mib -le $((limit_mib + 32)) ] || fail "peak resident size $peak_mib MiB with a limit of $limit_mib MiB"
echo "PASS: peak resident size $peak_mib MiB with a limit of $limit_mib MiB"
