#!/usr/bin/env bash
# After a total power loss, server 7 starts 12 s before its peers, on an abandoned disk whose log is due for a checkpoint.
# Expected: it serves within 20 s of its peers. CONTROL=1 starts it on the same disk after its peers.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
data_directory=fleet/server-07/data
create_wallets owner; mint_coins owner 2000
get_log_size() { cat "$data_directory"/log-* | wc -c; }
# A checkpoint is due at 8 MiB, and starts up to 10 s later. The file has up to 256 KiB of padding.
until [ "$(get_log_size)" -gt 8650000 ]; do
	run_setup wallet rotate --dir owner --timeout 60s
	grep -q "checkpoint written" server-7.log && { echo "ERROR: server 7 wrote its checkpoint before the copy; run again"; exit 2; }
done
stop_server 7; mv "$data_directory" abandoned-data
start_server 7; wait_for_servers 7
peers=$(seq 0 24 | grep -vx 7)
for index in $(seq 0 24); do stop_server "$index"; done
rm -rf "$data_directory"; cp -a abandoned-data "$data_directory"
if [ "${CONTROL:-0}" != 1 ]; then start_server 7; sleep 12; fi
for index in $peers; do start_server "$index"; done
wait_for_servers $peers
[ "${CONTROL:-0}" != 1 ] || start_server 7
started_at=$SECONDS
wait_until 90 is_serving 7; delay=$((SECONDS - started_at))
tail -n 5 server-7.log
[ $delay -le 20 ] || fail "server 7 serves $delay s after its peers, with 2000 coins"
echo "PASS: server 7 serves $delay s after its peers"
