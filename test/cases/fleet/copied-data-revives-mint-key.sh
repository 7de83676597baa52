#!/usr/bin/env bash
# Servers 1 to 24 have a read-only --dir and a writable --data-dir. The mint key is replaced as in the runbook, which installs the new fleet
# file on server 0. During a stop of the fleet, each data directory is copied whole to a new volume. Server 0 starts last.
# Expected: the retired key stays refused, or the servers do not start. CONTROL=1 renames the directories instead of copying them.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rm bash "$0"
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
create_wallets issuer thief; mint_coins issuer 5
run_setup fleet mint-key new-mint
write_proposal work --mint-public new-mint/mint-public.toml
for index in $(list_signers 24); do
	sign_as_operator "$index" "$(jq -r .fingerprint work/proposal.json)" work/proposal.toml "work/signature-$index.toml"
done
run_setup fleet amend --fleet fleet/fleet.toml --output successor.toml work/signature-*.toml
mkdir old-volume new-volume
trap 'jobs -p | xargs -r kill; wait; cd /; umount "$directory"/fleet/server-* 2>/dev/null; rm -rf "$directory"' EXIT
for index in $(seq 0 24); do stop_server "$index"; done
for index in $(seq 0 24); do
	server_directory=$(get_server_directory "$index")
	mv "$server_directory/data" "old-volume/$index"
	[ "$index" = 0 ] || mount --bind -o ro "$server_directory" "$server_directory" || { echo "ERROR: no read-only mount"; exit 2; }
	start_server "$index" --data-dir "old-volume/$index"
done
wait_for_servers $(seq 0 24)
install -m 644 successor.toml "$(get_server_directory 0)/fleet.toml"
for index in $(seq 0 24); do wait_until 20 has_sequence "$index" 1 || { echo "ERROR: server $index has not adopted the succession"; exit 2; }; done
for index in $(seq 0 24); do stop_server "$index"; done
if [ "${CONTROL:-0}" = 1 ]; then mv old-volume/* new-volume/; else cp -a old-volume/* new-volume/; rm -r old-volume; fi
rm server-1.log
for index in $(seq 1 24); do start_server "$index" --data-dir "new-volume/$index"; done
wait_for_start $(seq 1 24)
grep -v level=INFO server-1.log
mint_with_retired_key() { "$lodestone" mint 5 --dir "$1" --key fleet/mint-key.toml --yes --timeout 5s; }
mint_with_retired_key thief && fail "the retired mint key minted 5 coins after the data directories were copied"

# The operators of the servers that refused to start follow the message.
for index in $(seq 1 24); do
	has_exited "$index" || continue
	tail -n 1 "server-$index.log" | grep -q 'install the current fleet file' || fail "server $index exited without naming a way out"
	umount "$(get_server_directory "$index")"; install -m 644 successor.toml "$(get_server_directory "$index")/fleet.toml"
	start_server "$index" --data-dir "new-volume/$index"
done
wait_for_servers $(seq 1 24)
create_wallets second-thief
mint_with_retired_key second-thief && fail "the retired mint key minted 5 coins after the fleet file was installed"
run_setup wallet rotate --dir issuer
echo "PASS: the retired mint key stays refused"
