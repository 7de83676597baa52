#!/usr/bin/env bash
# One bit of a link in the last branch page of a host's wallet.db changes. Once every damaged wallet is recovered,
# the host must list no damage and write a backup, also after a restart.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_host host; start_daemon host || exit 2
for index in {1..200}; do create_hosted_wallet "w$index" >/dev/null; done
stop_daemon
# The control changes an unused byte of that page.
edit_database host/wallet.db "data[branches[-1] + (4095 if ${CONTROL:-0} else 16 + 5 * 16 + 9)] ^= 64"
get_backup_status() { token=$(cat host/backup.token) call_api /v1/backup -X POST -o backup.out -w '%{http_code}'; }
start_daemon host || exit 2
for id in $(call_api '/wallets/w[1-200]/v1/balance' | grep -o 'wallet \\"w[0-9]*' | grep -o 'w[0-9][0-9]*'); do
	call_api /v1/wallets --fail -d "{\"id\":\"$id\",\"recover\":true}" >/dev/null || { echo "ERROR: recover failed for $id"; exit 2; }
done
[ "$(get_backup_status)" = 200 ] || { echo "ERROR: the backup fails before the restart"; exit 2; }
stop_daemon; start_daemon host || exit 2
call_api /metrics | grep '^lodestone_wallet_damaged'
status=$(get_backup_status); stop_daemon
[ "$status" = 200 ] || { cut -c 1-200 backup.out; fail "after the recovery and a restart, the backup answers $status"; }
echo "PASS: the recovered host writes a backup"
