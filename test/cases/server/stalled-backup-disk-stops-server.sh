#!/usr/bin/env bash
# The backup disk stops finishing syncs while the timer's snapshot runs. The data disk is healthy, and has space for twice the log's limit and more.
# Expected: the server keeps writing checkpoints and serving. If a commit fails nevertheless, it exits at once.
# CONTROL=1 stalls no sync. The script needs strace, and runs in a private mount namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
hash strace || { echo "ERROR: strace is not installed"; exit 2; }
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0"
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
server_flags=(--dir fleet/server-07 --fleet fleet/fleet.toml --data-dir data-disk)
get_status_code() { curl -s -o /dev/null -w '%{http_code}' --max-time 5 --noproxy '*' "http://$(get_status_address 7)/$1"; }
is_ready() { [ "$(get_status_code readyz)" = 200 ]; }
get_free_kib() { df -k --output=avail data-disk | tail -1 | xargs; }
count_checkpoints() { grep -c 'checkpoint written' "$1"; }
run_setup fleet down --dir fleet --server 7
mkdir data-disk backups; mount -t tmpfs -o size=20m,mode=700 tmpfs data-disk || { echo "ERROR: cannot mount the data disk"; exit 2; }
delay=900s; [ "${CONTROL:-}" = 1 ] && delay=1ms
strace -f --seccomp-bpf -o /dev/null -P "$PWD/backups" -e trace=fsync -e inject=fsync:delay_enter=$delay \
	"$lodestone" server run "${server_flags[@]}" 2>server.log & strace_pid=$!
wait_until 30 is_ready || { echo "ERROR: server 7 does not serve"; exit 2; }
server_pid=$(curl -s --noproxy '*' "http://$(get_status_address 7)/status.json" | jq .process_id)
stop_server() { kill -9 "$server_pid" $strace_pid; wait $strace_pid; umount -l data-disk; } 2>/dev/null
create_wallets payer; run_setup mint 5000 --dir payer --key fleet/mint-key.toml --yes --timeout 120s
"$lodestone" server snapshot "${server_flags[@]}" --keep 2 backups >snapshot.log 2>&1 &
sleep 2
# Rotate until another server has written 3 checkpoints, which takes over 24 MiB of log, or until server 7's disk is full.
for _ in $(seq 150); do
	[ "$(count_checkpoints fleet/server-03/server.log)" -lt 3 ] && [ "$(get_free_kib)" -gt 0 ] && is_ready || break
	run_setup wallet rotate --dir payer --timeout 120s; sleep 0.5
done
run_setup wallet rotate --dir payer --timeout 120s; sleep 15
summary="server 7 wrote $(count_checkpoints server.log) checkpoints and server 3 $(count_checkpoints fleet/server-03/server.log); its disk has $(get_free_kib) KiB free; /readyz answers $(get_status_code readyz)"
"$lodestone" wallet check --dir payer --coins 0-9 >check.log 2>&1; check_status=$?
state=exited; kill -0 "$server_pid" 2>/dev/null && state=running
last_line=$(tail -1 server.log); stop_server
[ $check_status = 0 ] || fail "$summary; wallet check exits with $check_status ($(grep -Eo '[.?NO]{25}' check.log | head -1)); the process is $state; last log line: $last_line"
echo "PASS: $summary"
