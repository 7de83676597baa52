#!/usr/bin/env bash
# After a full disk fails one write to tokens.db, the daemon must exit (storage_failed), or work again once space is free.
# The host's directory is a tmpfs in a private mount namespace. CONTROL=1 does not fill it.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount $([ "$(id -u)" = 0 ] || echo --map-root-user) bash "$0"
. "$support_directory/common.bash"; . "$support_directory/database.bash"
mkdir disk && mount -t tmpfs -o size=32m tmpfs disk || { echo "ERROR: cannot mount a tmpfs"; exit 2; }
finish_case() { kill -9 "$daemon_pid" 2>/dev/null; wait "$daemon_pid" 2>/dev/null; umount disk; echo "$2"; exit "$1"; }
create_wallets payer; mint_coins payer 3000; create_host disk/host
start_daemon disk/host || finish_case 2 "ERROR: the daemon did not start"
old_token=$(create_hosted_wallet alice) || finish_case 2 "ERROR: wallet alice was not created"
# The compaction after this payment leaves free pages in wallet.db, as in any host that has been in use.
fund_hosted_wallet alice 3000
[ "${CONTROL:-0}" = 1 ] || cat /dev/zero >disk/filler 2>/dev/null
for index in $(seq 150); do
	http_status=$(call_api /v1/wallets -d "{\"id\":\"user-$index\"}" -o created.json -w '%{http_code}')
	[ "$http_status" = 200 ] || { echo "wallet $index on the full disk: $http_status $(cat created.json)"; break; }
done
rm -f disk/filler
sleep 5
kill -0 "$daemon_pid" 2>/dev/null || finish_case 0 "PASS: the daemon exited, so that a supervisor restarts it"
for _ in $(seq 10); do
	http_status=$(call_api /v1/wallets/alice/token -X POST -o token.json -w '%{http_code}')
	[ "$http_status" = 200 ] && finish_case 0 "PASS: a token was replaced"
	sleep 1
done
create_statuses=$(for _ in 1 2; do call_api /v1/wallets -d '{"id":"bob"}' -o /dev/null -w '%{http_code} '; done)
finish_case 1 "FAIL: with $(df -m --output=avail disk | tail -1 | xargs) MiB free for 15 s, a token replacement gets $http_status $(jq -r .code token.json); \
a new wallet and its retry get $create_statuses; the previous token gets $(token=$old_token call_api /wallets/alice/v1/balance -o /dev/null -w '%{http_code}'); \
/healthz gets $(call_api /healthz -o /dev/null -w '%{http_code}')"
