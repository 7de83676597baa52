#!/usr/bin/env bash
# A running wallet is paused. Server 7 returns with an old disk, so the relay pushes tickets into the wallet's socket buffer.
# The wallet resumes after 35 s. Expected: it sends no fix for those tickets, and repairs its coins with new ones.
# CONTROL=1 resumes it after 5 s. Needs root and its own network namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
pause_seconds=35; is_control && pause_seconds=5
get_metric() { curl -s --noproxy '*' "http://$(get_status_address "$1")/metrics" | sed -n "s/^lodestone_$2 //p"; }
is_healed() { [ "$(get_metric 7 fractured_coins)" = 0 ]; }
has_pushed_tickets() { local index; for index in $(seq 0 24); do get_metric "$index" 'events_total{event="tickets_pushed"}'; done | grep -q '^[1-9]'; }
create_wallets payer shop; mint_coins payer 4; send_payment payer 2 first; send_payment payer 2 second
run_setup wallet receive first --dir shop; sleep 3
stop_servers 7; cp -a "$(get_server_directory 7)/data" old-data; start_servers 7; sleep 2
run_setup wallet receive second --dir shop
start_daemon shop; sleep 8
python3 "$support_directory/print_fix_ages.py" >ages.log &
kill -STOP "$daemon_pid"
stop_servers 7; rm -r "$(get_server_directory 7)/data"; mv old-data "$(get_server_directory 7)/data"; start_servers 7
wait_until 10 has_pushed_tickets || { kill -CONT "$daemon_pid"; abort_case "no relay has pushed tickets"; }
sleep "$pause_seconds"; is_healed && abort_case "the paused wallet has repaired its coins"
kill -CONT "$daemon_pid"
wait_until 30 is_healed || fail "the coins are fractured 30 s after the pause"
[ -s ages.log ] || abort_case "no fix was captured"
max_age=$(sort -n ages.log | tail -n 1)
[ "$max_age" -le 30 ] || fail "the wallet has sent $(awk '$1 > 30' ages.log | wc -l) fixes whose tickets had arrived $max_age s earlier"
echo "PASS: the oldest tickets in a fix had arrived $max_age s earlier"
