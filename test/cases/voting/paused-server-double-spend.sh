#!/usr/bin/env bash
# The machine of server 0 freezes (SIGSTOP). A replacement with an empty disk takes over at another address, votes for a payment and fails.
# The first machine then continues. It must catch up before it answers, so it does not vote for a second wallet.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer rival; mint_coins payer 3; send_payment payer 3 payment; sleep 1
stop_servers $(seq 15 24); paused_pid=$(get_server_pid 0); trap "kill -CONT $paused_pid 2>/dev/null; $(trap -p EXIT | sed "s/^trap -- '//; s/' EXIT\$//")" EXIT
kill -STOP "$paused_pid"
cp fleet/fleet.toml original.toml
awk '/^\[\[servers\]\]/ { server_count++ } server_count == 1 { sub(/127\.0\.0\.1/, "127.0.0.2") } 1' original.toml >moved.toml
install_fleet_file() { cp "$1" fleet/fleet.toml.new; mv fleet/fleet.toml.new fleet/fleet.toml; }
install_fleet_file moved.toml; create_wallets shop
run_server 0 --fleet moved.toml --data-dir second-data --runtime-dir second-runtime; wait_for_servers 0; sleep 1
stop_servers 14 # It has seen the second process, and sees no payment.
run_setup wallet receive payment --dir shop --timeout 20s
kill "$server_pid"; wait "$server_pid"; stop_servers $(seq 1 13)
install_fleet_file original.toml; cp original.toml shop/fleet.toml
# The control reboots the first machine instead.
if is_control; then kill -KILL "$paused_pid"; sleep 1; run_server 0 --fleet original.toml --runtime-dir empty-runtime; else kill -CONT "$paused_pid"; fi
start_servers $(seq 14 24); sleep 3
"$lodestone" wallet receive payment --dir rival --timeout 10s; rival_code=$?
require_coin_votes 0 14
# Its 11 peers are no recovery quorum, so server 0 cannot have caught up yet.
has_vote 0 0 && fail "server 0 has voted for the rival after its vote for the shop"
is_server_ready 0 && fail "server 0 serves without the shop's record"
start_servers $(seq 1 13); wait_for_servers 0
has_generation 0 0 2 || fail "server 0 serves without the shop's record after its recovery"
"$lodestone" wallet resume --dir rival --timeout 30s; [ $? = 4 ] || fail "the rival's receive does not end as taken"
[ $rival_code != 0 ] || fail "two wallets saved one payment after one paused server continued"
echo "PASS: server 0 caught up, and only the first wallet saved the payment"
