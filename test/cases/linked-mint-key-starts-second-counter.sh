#!/usr/bin/env bash
# A mint key without a counter is used through a symbolic link and under its real name. It must sign one owner for each ID.
case_directory=$(realpath "$(dirname "$0")"); . "$(dirname "$0")/common.bash"; . "$case_directory/daemon.bash"; . "$case_directory/faults.bash"
create_wallets first second
mkdir links; ln -s "$directory/fleet/mint-key.toml" links/mint-key.toml
first_key=links/mint-key.toml; ! is_control || first_key=fleet/mint-key.toml
# Both mints wait for the paused servers, so that neither check of the IDs sees the other's votes.
signal_servers STOP {0..24}
"$lodestone" mint 50 --dir first --key "$first_key" --yes --timeout 30s >first.log 2>&1 & first_pid=$!
"$lodestone" mint 50 --dir second --key fleet/mint-key.toml --yes --timeout 30s >second.log 2>&1 & second_pid=$!
sleep 0.5; signal_servers CONT {0..24}
wait "$first_pid" "$second_pid"; cat first.log second.log; grep . {links,fleet}/*.counter
list_minted_ids() { "$lodestone" wallet history --dir "$1" --json | jq '.operations[] | select(.kind == "mint") | .coins[]'; }
shared_count=$({ list_minted_ids first; list_minted_ids second; } | sort | uniq -d | wc -l)
[ "$shared_count" = 0 ] || fail "one key file signed two owners for $shared_count IDs"
"$lodestone" mint 1 --dir first --key "$first_key" --yes && "$lodestone" mint 1 --dir second --key fleet/mint-key.toml --yes || fail "the two names of the key have different counters"
echo "PASS: both names share one counter"
