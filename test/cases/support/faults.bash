# Sourced after common.bash and daemon.bash by a case that stops, pauses or inspects servers.
is_control() { [ "${CONTROL:-0}" = 1 ]; }
abort_case() { echo "ERROR: $*"; exit 2; }
get_server_directory() { printf 'fleet/server-%02d' "$1"; }
stop_servers() { run_setup fleet down --dir fleet --server "$(IFS=,; echo "$*")"; }
start_servers() { run_setup fleet up --dir fleet --server "$(IFS=,; echo "$*")"; }
# get_server_pid SERVER_INDEX reads the name of the process file in the server's data directory.
get_server_pid() { basename "$(ls -t "$(get_server_directory "$1")"/data/process-*.lock | head -n 1)" .lock | cut -d- -f2; }
# signal_servers SIGNAL SERVER_INDEX...
signal_servers() { local index; for index in "${@:2}"; do kill "-$1" "$(get_server_pid "$index")"; done; }
# run_server SERVER_INDEX [FLAG...] starts `server run` in the background, and sets server_pid.
run_server() {
	"$lodestone" server run --dir "$(get_server_directory "$1")" "${@:2}" 2>>"$(get_server_directory "$1")/server.log" & server_pid=$!
}
is_server_ready() { curl -sf --noproxy '*' --max-time 2 -o /dev/null "http://$(get_status_address "$1")/readyz"; }
wait_for_servers() { local index; for index; do wait_until 60 is_server_ready "$index" || abort_case "server $index does not serve after 60 s"; done; }
# get_coin_state SERVER_INDEX COIN_ID prints that server's state of the coin as JSON.
get_coin_state() { curl -s --noproxy '*' --max-time 2 "http://$(get_status_address "$1")/coin.json?id=$2"; }
# has_generation SERVER_INDEX COIN_ID GENERATION
has_generation() { [ "$(get_coin_state "$1" "$2" | jq .generation)" = "$3" ]; }
# get_owned_count WALLET_DIRECTORY
get_owned_count() { "$lodestone" wallet balance --dir "$1" --json | jq .owned; }
# queue_ballots WALLET_DIRECTORY PAYMENT_FILE SERVER_INDEX... leaves a pending receive whose ballots the servers process after the
# wallet has exited. SERVER_INDEX lists all running servers; they are paused meanwhile, so the datagrams wait in their socket buffers.
queue_ballots() {
	signal_servers STOP "${@:3}"
	"$lodestone" wallet receive "$2" --dir "$1" --timeout 2s >pending.log 2>&1; local exit_code=$?
	signal_servers CONT "${@:3}"
	[ $exit_code = 3 ] || abort_case "receive exits $exit_code while the servers are paused, expected 3"
}
# has_vote SERVER_INDEX COIN_ID
has_vote() { [ "$(get_coin_state "$1" "$2" | jq '.vote_tag != null')" = true ]; }
# require_coin_votes COIN_ID SERVER_INDEX...
require_coin_votes() { local index; for index in "${@:2}"; do wait_until 10 has_vote "$index" "$1" || abort_case "server $index has no vote on coin $1"; done; }
# cast_votes WALLET_DIRECTORY PAYMENT_FILE SERVER_INDEX... starts at most 13 stopped servers, leaves a pending receive's votes
# for coin 0 on them, and stops them.
cast_votes() {
	start_servers "${@:3}"
	"$lodestone" wallet receive "$2" --dir "$1" --timeout 2s >pending.log 2>&1; local exit_code=$?
	require_coin_votes 0 "${@:3}"; stop_servers "${@:3}"
	[ $exit_code = 3 ] || abort_case "the receive of $1 exits $exit_code, expected 3"
}
# run_with_closed_stdout COMMAND... runs COMMAND with a pipe without a reader as standard output, so that its first write raises SIGPIPE.
run_with_closed_stdout() {
	python3 -c 'import os, signal, sys; reader, writer = os.pipe(); os.close(reader); os.dup2(writer, 1); signal.signal(signal.SIGPIPE, signal.SIG_DFL); os.execv(sys.argv[1], sys.argv[1:])' "$@"
}
# build_client SOURCE_FILE builds a Go file of support_directory inside the module in project_directory, as ./client, without writing there.
build_client() {
	sed '/^\/\/go:build ignore$/d' "$support_directory/$1" >client.go
	echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$directory/client.go\"}}" >overlay.json
	go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || abort_case "$1 does not build"
}
# mint_coins_from WALLET_DIRECTORY COUNT FIRST_ID mints coins with chosen IDs, as an earlier release could. It replaces ./client.
mint_coins_from() {
	build_client store_mint.go
	./client "$@" || abort_case "the mint of chosen IDs was not stored"
	run_setup wallet resume --dir "$1" --timeout 60s
}
