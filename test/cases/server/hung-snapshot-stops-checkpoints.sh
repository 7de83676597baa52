#!/usr/bin/env bash
# The backup volume of server 3 stops answering during a snapshot; strace delays the calls on one of its files. Payments continue.
# The data volume has 22 MB, for a table of 0.1 MB and a log limit of 8 MB.
# Expected: the server keeps serving. CONTROL=1 leaves out the delay.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 LODESTONE=$(realpath "$LODESTONE") exec unshare -rmn bash "$(realpath "$0")"
ip link set lo up && mount -t tmpfs tmpfs /dev/shm || { echo "ERROR: no private network"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
run_setup fleet down --dir fleet --server 3
mkdir /dev/shm/volume && mount -t tmpfs -o size=22m tmpfs /dev/shm/volume && mv fleet/server-03/data /dev/shm/volume && ln -s /dev/shm/volume/data fleet/server-03/data || exit 2
tracer=(strace --seccomp-bpf -f -qq -o snapshot.trace -P "$PWD/backup" -e trace=fsync -e signal=none -e inject=fsync:delay_enter=900s)
[ "${CONTROL:-}" = 1 ] && tracer=()
GOMAXPROCS=2 "${tracer[@]}" "$lodestone" server run --dir fleet/server-03 2>>fleet/server-03/server.log & server_job=$!
sleep 2; run_setup fleet up --dir fleet
create_wallets payer; mint_coins payer 3000
status_url=http://$(get_status_address 3)
fetch_route() { curl --silent --fail --noproxy '*' --max-time 10 "$status_url$1"; }
"$lodestone" server snapshot --dir fleet/server-03 backup >snapshot.log 2>&1 &
sleep 2
[ "${CONTROL:-}" = 1 ] || grep -q fsync snapshot.trace || { cat snapshot.log; echo "ERROR: strace delayed no sync of the snapshot"; exit 2; }
# The rate is limited, since a checkpoint may start 10 s after it is due.
for rotation in $(seq 130); do
	run_setup wallet rotate --dir payer --timeout 60s & rotation_pid=$!
	sleep 0.25; wait $rotation_pid || exit 2
	fetch_route /metrics >metrics.new && grep -qx 'lodestone_state{state="serving"} 1' metrics.new && mv metrics.new metrics.txt && continue
	grep -E '^lodestone_(checkpoint_failures|snapshot_|store_damaged)' metrics.txt
	df -h fleet/server-03/data/; tail -n 2 fleet/server-03/server.log
	echo "state: $(fetch_route /healthz || echo exited)"
	kill -9 $server_job
	fail "server 3 stopped serving after $rotation rotations; it had written $(grep -c 'checkpoint written' fleet/server-03/server.log) checkpoints"
done
kill -9 $server_job
echo "PASS: server 3 kept serving, with $(grep -c 'checkpoint written' fleet/server-03/server.log) checkpoints"
