#!/usr/bin/env bash
# rook/rook#1792: a server's network volume stops answering every call, stat included, as a hard NFS mount does. A paused bindfs stands for it.
# Expected: /healthz and /metrics answer 200, and /readyz answers 503 "stalled", so that LodestoneDiskStalled can fire.
# CONTROL=1 does not pause bindfs. The script needs bindfs and /dev/fuse, and runs in a private mount namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
command -v bindfs >/dev/null || { echo "ERROR: bindfs is not installed"; exit 2; }
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0"
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
get_status_code() { curl -s -o /dev/null -w '%{http_code}' --max-time 5 --noproxy '*' "http://$(get_status_address 7)/$1"; }
is_ready() { [ "$(get_status_code readyz)" = 200 ]; }
create_wallets payer; mint_coins payer 20
run_setup fleet down --dir fleet --server 7
mkdir volume; bindfs -f fleet/server-07/data volume & bindfs_pid=$!
wait_until 10 mountpoint -q volume || { echo "ERROR: bindfs did not mount"; exit 2; }
"$lodestone" server run --dir fleet/server-07 --fleet fleet/fleet.toml --data-dir volume 2>server.log & server_pid=$!
wait_until 30 is_ready || { echo "ERROR: server 7 does not serve"; exit 2; }
expected="200 200 200"
[ "${CONTROL:-}" = 1 ] || { kill -STOP $bindfs_pid; expected="200 200 503"; }
"$lodestone" wallet rotate --dir payer >/dev/null; sleep 8
actual="$(get_status_code healthz) $(get_status_code metrics) $(get_status_code readyz)"
state=$("$lodestone" fleet status --dir fleet --json 2>/dev/null | jq -r '.servers[7].state')
kill -CONT $bindfs_pid; kill $server_pid; wait $server_pid; umount volume; wait $bindfs_pid
[ "$actual" = "$expected" ] || fail "/healthz, /metrics and /readyz answer $actual (000 is a timeout), expected $expected; fleet status shows server 7 as $state; its log has $(grep -c 'disk has stalled' server.log) stall line"
echo "PASS: /healthz, /metrics and /readyz answer $actual, and server 7 is $state"
