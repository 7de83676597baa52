#!/usr/bin/env bash
# A fleet of release v0.4.0 stops with three payments in flight, and is upgraded. RELEASE=v0.3.0 starts from that release.
#   held:     saved by its payee. Servers 14 to 24 hold the record, 12 and 13 their votes, and the others a rival's votes.
#   won:      13 votes for its payee, 10 for a rival, and no record.
#   pending:  10 votes for its payee.
# Servers 0 to 13 start first. Server 0 loses its disk, and 24 servers are killed while they wait for the last.
# Then a snapshot of the earlier release is restored during another transfer.
# Expected: no server serves before all 25 have reported, every payee owns its coin, and no rival does.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release "${RELEASE:-v0.4.0}") || { echo "ERROR: the earlier release does not build"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
earlier_binary=$lodestone
create_wallets payer held won pending later held-rival won-rival; mint_coins payer 4; run_setup wallet repair --dir payer
for name in held won pending later; do send_payment payer 1 $name.payment; done
run_setup fleet down --dir fleet

# cast_votes WALLET_DIRECTORY... presents each wallet's payment to the running servers, which are too few to decide it.
cast_votes() {
	for name; do
		"$lodestone" wallet receive "${name%-rival}.payment" --dir "$name" --timeout 1s >/dev/null 2>&1
		[ $? = 3 ] || abort_case "the receive of $name is not pending"
	done
}
restore_server() { run_setup server restore --dir "$(get_server_directory "$1")" --yes --ignore-rollback-bound "$2"; }
# require_votes VOTE_COUNT SERVER_INDEX...
require_votes() {
	for index in "${@:2}"; do
		curl -s --noproxy '*' "http://$(get_status_address "$index")/metrics" | grep -qx "lodestone_open_votes $1" ||
			abort_case "server $index does not have $1 votes"
	done
}
start_servers 12 13; cast_votes held; require_votes 1 12 13; stop_servers 12 13
for index in 12 13; do cp -a "fleet/server-$index/data" "voted-$index"; done
start_servers $(seq 0 9); cast_votes held-rival won-rival pending; require_votes 3 $(seq 0 9); stop_servers $(seq 0 9)
start_servers 10 11; cast_votes held-rival won; require_votes 2 10 11; stop_servers 10 11
start_servers $(seq 12 24); run_setup wallet receive held.payment --dir held --timeout 20s; stop_servers 12 13
cast_votes won; require_votes 1 $(seq 14 24); stop_servers $(seq 14 24)
for index in 12 13; do restore_server $index "voted-$index"; done
cp -a fleet/server-05/data earlier-snapshot

lodestone=$current_binary
rm -r fleet/server-00/data
# start_waiting_servers SERVER_INDEX... returns once each listens.
start_waiting_servers() {
	for index; do run_server "$index"; done
	for index; do
		wait_until 60 curl -sf --noproxy '*' -o /dev/null "http://$(get_status_address "$index")/healthz" || abort_case "server $index does not start"
	done
}
require_none_serving() { for index; do ! is_server_ready "$index" || fail "server $index serves although only $# servers run"; done; }
start_waiting_servers $(seq 0 13)
"$lodestone" wallet resume --dir held-rival --timeout 2s; [ $? = 3 ] || fail "14 servers decided the rival's transfer"
require_none_serving $(seq 0 13)
start_waiting_servers $(seq 14 23)
is_wait_shown() { "$lodestone" fleet status --dir fleet 2>&1 | grep -F 'waits for servers [24], because these servers have not reported'; }
wait_until 60 is_wait_shown || fail "'fleet status' does not name the absent server"
require_none_serving $(seq 0 23)
signal_servers KILL $(seq 0 23); wait
run_setup fleet up --dir fleet

"$earlier_binary" wallet check --dir payer --timeout 3s 2>&1 | grep 'servers use wire version' || fail "the earlier wallet names no wire version"
for name in held-rival won-rival; do
	"$lodestone" wallet resume --dir $name --timeout 20s
	[ "$(get_owned_count $name)" = 0 ] || fail "$name owns the coin"
done
stop_servers 5; restore_server 5 earlier-snapshot; run_server 5
run_setup wallet receive later.payment --dir later --timeout 20s
wait_for_servers 5
grep -q 'migration: finished.* discarded_votes=3 has_settled=false' fleet/server-05/server.log || fail "server 5 did not discard the snapshot's votes"
for name in held won pending later; do
	"$lodestone" wallet resume --dir $name --timeout 20s || fail "resume of $name exits $?"
	[ "$(get_owned_count $name)" = 1 ] || fail "$name does not own its coin"
	"$lodestone" wallet repair --dir $name --timeout 20s && "$lodestone" wallet check --dir $name || fail "the coin of $name does not pass on all servers"
	"$lodestone" wallet rotate --dir $name --timeout 20s || fail "$name cannot move its coin"
done
echo "PASS: every payee owns its coin after the upgrade"
