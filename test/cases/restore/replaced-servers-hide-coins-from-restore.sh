#!/bin/bash
# Replaces 13 servers one after another, as in "An operator leaves"; the former operators leave their processes running.
# A backup from before then is restored while the 12 remaining servers are paused for 2 s. The restore must find the wallet's 5 coins, or fail.
# CONTROL=1 stops the replaced servers.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/machines.bash"
create_wallets owner issuer
mint_coins issuer 5
cp fleet/fleet.toml old-fleet.toml
run_setup wallet backup owner.seed --seed-only --dir owner
run_setup wallet backup owner.backup --dir owner
replaced_count=0 replaced_pids=()
get_server_directory() { if [ "$1" -lt $replaced_count ]; then echo "successor-$1"; else printf 'fleet/server-%02d' "$1"; fi; }
for index in $(seq 0 12); do
	run_setup server init --dir "successor-$index" --host "127.0.2.$((index + 1))" --port 7400 --operator-public "$(get_operator_public_path "$index")"
	write_proposal "work-$index" --server "$index" --public "successor-$index/server.toml"
	enact_proposal "work-$index" $(seq 24 -1 0 | grep -vx "$index" | head -n 19)
	replaced_pids[index]=${server_pids[index]} replaced_count=$((index + 1)) server_hosts[index]=127.0.2.$((index + 1))
	install -m 644 fleet/fleet.toml "successor-$index/fleet.toml"
	start_server "$index" --runtime-dir "$directory/runtime-$index"; wait_for_servers "$index"
	for peer in $(seq 0 24); do wait_until 20 has_sequence "$peer" $replaced_count || { echo "ERROR: server $peer lacks succession $replaced_count"; exit 2; }; done
done
cp fleet/fleet.toml owner/fleet.toml
mint_coins owner 5
run_setup wallet check --dir owner
[ "${CONTROL:-0}" != 1 ] || { kill "${replaced_pids[@]}"; wait "${replaced_pids[@]}"; } 2>/dev/null
ready_count=0
for index in $(seq 13); do curl -sf --noproxy '*' --max-time 2 -o /dev/null "http://127.0.1.$index:7402/readyz" && ready_count=$((ready_count + 1)); done
echo "$ready_count replaced servers answer /readyz with 200"
missed_count=0
for attempt in $(seq 6); do
	source_arguments=(owner.backup)
	[ $((attempt % 2)) = 0 ] && source_arguments=(owner.seed --fleet old-fleet.toml)
	kill -STOP "${server_pids[@]:13}"
	{ sleep 2; kill -CONT "${server_pids[@]:13}"; } & resume_pid=$!
	"$lodestone" wallet restore "${source_arguments[@]}" --dir "restored-$attempt" --timeout 30s --json >restore.json; exit_code=$?
	wait $resume_pid
	echo "restore of ${source_arguments[0]} exits $exit_code: $(cat restore.json)"
	[ $exit_code != 0 ] || [ "$(jq .balance.owned restore.json)" = 5 ] || missed_count=$((missed_count + 1))
done
[ $missed_count = 0 ] || fail "$missed_count of 6 restores exit 0 without the wallet's 5 coins"
echo "PASS: no restore missed a coin silently"
