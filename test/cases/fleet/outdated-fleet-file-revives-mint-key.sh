#!/usr/bin/env bash
# The mint key is replaced. The operators then install a fleet file that was published before that succession, which their
# running servers ignore. Later all servers restart together.
# Expected: the retired mint key stays refused. CONTROL=1 leaves out the installation.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
create_wallets issuer thief; mint_coins issuer 3
cp fleet/fleet.toml outdated.toml
run_setup fleet mint-key new-mint
write_proposal succession --mint-public new-mint/mint-public.toml
enact_proposal succession $(seq 0 18)
for index in $(seq 0 24); do wait_until 20 has_sequence "$index" 1 || { echo "ERROR: server $index did not adopt the succession"; exit 2; }; done
mint_with_retired_key() { cp outdated.toml thief/fleet.toml; "$lodestone" mint 5 --dir thief --key fleet/mint-key.toml --yes; }
mint_with_retired_key && { echo "ERROR: the retired key minted before the restart"; exit 2; }
if [ "${CONTROL:-}" != 1 ]; then
	for index in $(seq 0 24); do install -m 644 outdated.toml "$(get_server_directory "$index")/fleet.toml"; done
	sleep 5; grep -h 'fleet file ignored' server-0.log
fi
# A graceful stop would replace the outdated files.
kill -KILL "${server_pids[@]}"; wait "${server_pids[@]}" 2>/dev/null
for index in $(seq 0 24); do start_server "$index"; done
sleep 5
"$lodestone" fleet status --dir fleet | tail -n 2
mint_with_retired_key && fail "the retired mint key minted 5 coins after the restart"
echo "PASS: the retired mint key stays refused"
