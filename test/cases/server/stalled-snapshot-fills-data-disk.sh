#!/usr/bin/env bash
# The snapshot volume of server 7 stalls during a snapshot, as a network volume does: strace delays the writes to the destination.
# The data volume is healthy, and holds 20 times the table. Payments continue. Expected: server 7 keeps serving.
# CONTROL=1 takes the same snapshot without the stall.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rm bash "$0"
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
coin_count=20000 rotation_count=14 server_directory=fleet/server-07
exit_with_error() { echo "ERROR: $*"; exit 2; }
get_route() { curl -s --noproxy '*' --max-time 5 "http://$(get_status_address 7)/$1" "${@:2}"; }
is_ready() { get_route readyz --fail >/dev/null; }
run_setup fleet down --dir fleet --server 7
mkdir volume && mount -t tmpfs -o size=20m,mode=700 tmpfs volume && cp -a $server_directory/data volume/ || exit_with_error "no tmpfs"
"$lodestone" server run --dir $server_directory --data-dir volume/data 2>server.log & server_pid=$!
trap 'exec 2>/dev/null; jobs -p | xargs -r kill -9; wait; "$lodestone" fleet down --dir "$directory/fleet" >/dev/null 2>&1; cd /; umount -l "$directory/volume"; rm -rf "$directory"' EXIT
wait_until 30 is_ready || exit_with_error "server 7 did not start"
create_wallets owner; run_setup mint $coin_count --dir owner --key fleet/mint-key.toml --yes --timeout 300s
if [ "${CONTROL:-}" != 1 ]; then
	path_flags=()
	for path in volume/data/{log,segment}-* volume/data/manifest; do path_flags+=(-P "$PWD/snapshot/${path##*/}.lodestone-tmp" -P "$PWD/snapshot/${path##*/}"); done
	strace -f -qq -o stall.trace "${path_flags[@]}" -e trace=write,pwrite64,copy_file_range -e signal=none -e inject=write,pwrite64,copy_file_range:delay_enter=1800s -p $server_pid 2>strace.log &
	sleep 3
fi
"$lodestone" server snapshot --dir $server_directory --data-dir volume/data snapshot >snapshot.log 2>&1 &
sleep 3
[ "${CONTROL:-}" = 1 ] || [ ! -e snapshot/manifest ] || exit_with_error "strace did not stall the snapshot"
for _ in $(seq $rotation_count); do
	sleep 3 & timer_pid=$! # At most 20,000 ownership changes in 3 s.
	run_setup wallet rotate --dir owner --coins "0-$((coin_count - 1))" --timeout 300s
	wait $timer_pid
	grep -q 'no space left' server.log || ! is_ready && break
done
sleep 10
du -sh volume; grep -c 'checkpoint written' server.log | sed 's/^/checkpoints: /'; grep -v level=INFO server.log | cut -c 1-200 | tail -n 3
get_route metrics | grep -E '^lodestone_(checkpoint_failures_total|snapshot_failures_total|state\{.*\} 1)'
is_ready && { echo "PASS: server 7 still serves"; exit 0; }
kill -0 $server_pid 2>/dev/null && outcome="the process has not exited 10 s later" || outcome="the process has exited"
fail "server 7 stopped serving with $(df --output=pcent volume | tail -n 1 | tr -d ' ') of its data volume in use, and $outcome"
