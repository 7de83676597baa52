#!/usr/bin/env bash
# docs/daemon.md: `wallet backup` gives a consistent backup beside the daemon.
# Reads of a host's intact wallet.db fail with EIO during the backup. The command must fail, or its backup must have every history.
# CONTROL=1 injects no error. This script needs strace.
support_directory=$(realpath "$(dirname "$0")/../support")
command -v strace >/dev/null || { echo "ERROR: strace is missing"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"
wallet_count=20
create_wallets payer; mint_coins payer "$wallet_count"
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
for index in $(seq "$wallet_count"); do create_hosted_wallet "wallet$index"; fund_hosted_wallet "wallet$index" 1; done
sleep 11 # The first poll of each wallet causes a commit, whose failure would stop the daemon.
if [ "${CONTROL:-0}" != 1 ]; then
	strace -f -p "$daemon_id" -P "$PWD/host/wallet.db" -e trace=pread64 -e inject=pread64:error=EIO -o strace.log 2>strace.stderr & strace_pid=$!
	for _ in $(seq 100); do grep -q attached strace.stderr && break; sleep 0.1; done
fi
"$lodestone" wallet backup host.backup --dir host; backup_status=$?
if [ "${CONTROL:-0}" != 1 ]; then
	kill "$strace_pid" 2>/dev/null; wait "$strace_pid"
	grep -q INJECTED strace.log || { cat strace.stderr; echo "ERROR: no read of wallet.db failed"; exit 2; }
fi
[ "$backup_status" = 0 ] || { echo "PASS: wallet backup exited with $backup_status"; exit 0; }
echo "with a working disk: /healthz $(call_api /healthz), damaged_count $(call_api /v1/host/balance | jq .damaged_count)"
stop_daemon; run_setup wallet restore --hosted host.backup --dir restored; start_daemon restored
receive_count=$(for index in $(seq "$wallet_count"); do call_api "/wallets/wallet$index/v1/history" | jq -r '.operations[].kind'; done | grep -c receive)
[ "$receive_count" = "$wallet_count" ] || fail "wallet backup exited 0, but its backup has $receive_count of $wallet_count receives"
echo "PASS: the backup has all $wallet_count receives"
