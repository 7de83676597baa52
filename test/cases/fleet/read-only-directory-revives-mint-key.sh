#!/bin/bash
# Every server has a read-only --dir and a writable --data-dir. The mint key is replaced as in the runbook, which installs the new fleet
# file on one server. That server is down while the others restart. The retired key must stay refused. CONTROL=1 leaves --dir writable.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rm bash "$0"
. "$support_directory/common.bash"
. "$support_directory/machines.bash"
create_wallets issuer thief
mint_coins issuer 5
run_setup fleet mint-key new-mint
write_proposal work --mint-public new-mint/mint-public.toml
for index in $(list_signers 24); do
	sign_as_operator "$index" "$(jq -r .fingerprint work/proposal.json)" work/proposal.toml "work/signature-$index.toml"
done
run_setup fleet amend --fleet fleet/fleet.toml --output successor.toml work/signature-*.toml
mkdir data
trap 'jobs -p | xargs -r kill; wait; cd /; umount "$directory"/fleet/server-* 2>/dev/null; rm -rf "$directory"' EXIT
for index in $(seq 0 24); do stop_server "$index"; done
for index in $(seq 0 24); do
	server_directory=$(get_server_directory "$index")
	mv "$server_directory/data" "data/$index"
	[ "${CONTROL:-0}" = 1 ] || [ "$index" = 0 ] || mount --bind -o ro "$server_directory" "$server_directory" || { echo "ERROR: no read-only mount"; exit 2; }
	start_server "$index" --data-dir "data/$index"
done
wait_for_servers $(seq 0 24)
install -m 644 successor.toml "$(get_server_directory 0)/fleet.toml"
for index in $(seq 0 24); do wait_until 20 has_sequence "$index" 1 || { echo "ERROR: server $index has not adopted the succession"; exit 2; }; done
grep -h 'not stored' server-1.log | cut -c 1-200
for index in $(seq 0 24); do stop_server "$index"; done
for index in $(seq 1 24); do start_server "$index" --data-dir "data/$index"; done
wait_for_servers $(seq 1 24)
"$lodestone" mint 5 --dir thief --key fleet/mint-key.toml --yes && fail "the retired mint key minted 5 coins after a restart of the servers"
echo "PASS: the retired mint key stays refused"
