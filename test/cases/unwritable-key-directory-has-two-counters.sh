#!/usr/bin/env bash
# A user's first mint goes through a symbolic link to a key in a directory of root, while root mints under the key's real name.
# Expected: the key signs one owner for each ID, and the user can mint afterwards. CONTROL=1 lets root mint once beforehand.
case_directory=$(realpath "$(dirname "$0")"); . "$case_directory/common.bash"; . "$case_directory/daemon.bash"; . "$case_directory/faults.bash"
chmod 755 .; cp "$lodestone" lodestone
create_wallets first second; mkdir -m 755 keys; cp fleet/mint-key.toml keys/; ln -s "$directory/keys/mint-key.toml" first/mint-key.toml
chown -hR 65534:65534 first keys/mint-key.toml
! is_control || run_setup mint 1 --dir second --key keys/mint-key.toml --yes
# Both mints wait for the paused servers, so that neither check of the IDs sees the other's votes.
signal_servers STOP {0..24}
mint_as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups ./lodestone mint 50 --dir first --key first/mint-key.toml --yes --timeout 30s; }
has_locked_or_refused() { compgen -G '*/mint-key.toml.counter.lock' || grep -q 'nothing was minted' first.log; }
mint_as_user >first.log 2>&1 & first_pid=$!
wait_until 10 has_locked_or_refused || abort_case "the user's mint neither locked a counter nor was refused"
"$lodestone" mint 50 --dir second --key keys/mint-key.toml --yes --timeout 30s >second.log 2>&1 & second_pid=$!
sleep 0.5; signal_servers CONT {0..24}
wait "$first_pid" "$second_pid"; cut -c 1-200 first.log second.log; grep . {first,keys}/*.counter
list_minted_ids() { "$lodestone" wallet history --dir "$1" --json | jq '.operations[] | select(.kind == "mint") | .coins[]'; }
shared_count=$({ list_minted_ids first; list_minted_ids second; } | sort | uniq -d | wc -l)
echo "owned: $(get_owned_count first) and $(get_owned_count second)"
[ "$shared_count" = 0 ] || fail "the key has two counters, and signed two owners for $shared_count IDs"
[ ! -e first/mint-key.toml.counter ] || fail "the key has two counters"
mint_as_user || fail "the user cannot mint after root"
echo "PASS: both names share one counter"
