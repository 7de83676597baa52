#!/usr/bin/env bash
# Servers 0 to 13 vote for a payment, and in a partition only server 13 sees that and locks. One bit of the round on server 0 is then
# flipped, and a rival presents the payment while server 13 is down. All correct servers must end with the same owner.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client corrupt_round.go
create_wallets payer shop rival; mint_coins payer 1; send_payment payer 1 payment; sleep 1
run_setup fleet down --dir fleet
# Servers 0 to 12 have a closed port for every peer, so their only links are those that server 13 dials.
partitioned_pids=()
for index in $(seq 0 12); do
	awk -v own_number=$((index + 1)) '/^\[\[servers\]\]/ { server_count++ } server_count != own_number && /^peer_address/ { sub(/127\.0\.0\.1/, "127.0.0.99") } 1' fleet/fleet.toml >"partitioned-$index.toml"
	run_server "$index" --fleet "partitioned-$index.toml"; partitioned_pids+=("$server_pid")
done
start_servers 13; wait_for_servers $(seq 0 13); sleep 1
"$lodestone" wallet receive payment --dir shop --timeout 3s >/dev/null 2>&1; [ $? = 3 ] || abort_case "the receive in the partition is not pending"
has_lock() { [ "$(get_coin_state 13 0 | jq .lock_round)" = 0 ]; }
wait_until 20 has_lock || abort_case "server 13 did not lock its vote"
stop_servers 13; kill "${partitioned_pids[@]}"; wait "${partitioned_pids[@]}"
mkdir injector-runtime
is_control || ./client fleet/fleet.toml fleet/server-00/data injector-runtime || abort_case "the round was not corrupted"
start_servers $(seq 0 12) $(seq 14 24)
# The servers leave the round of the abandoned votes after about 15 s.
has_left_round() { [ "$(get_coin_state 24 0 | jq '.round > 0 or .generation == 2')" = true ]; }
wait_until 60 has_left_round || fail "one corrupt round keeps 23 servers in a stalled round"
"$lodestone" wallet receive payment --dir rival --timeout 10s; echo "rival: exit code $?"
start_servers 13
"$lodestone" wallet receive payment --dir shop --timeout 30s; echo "shop: exit code $?"; sleep 3
"$lodestone" wallet repair --dir rival
owner_count=$(for index in $(seq 1 24); do get_coin_state "$index" 0; done | jq -s 'map(select(.generation == 2).owner_tag) | unique | length')
[ "$owner_count" = 1 ] || fail "the 24 correct servers hold $owner_count owners of generation 2"
[ $(($(get_owned_count shop) + $(get_owned_count rival))) = 1 ] || fail "the shop and the rival do not own exactly 1 coin"
echo "PASS: the correct servers hold one owner"
