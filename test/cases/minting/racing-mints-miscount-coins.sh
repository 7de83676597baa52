#!/usr/bin/env bash
# Four wallets have each stored a mint of the IDs 0 to 299. Four processes then run them at once, with copies of one key.
# Expected: each ends with exactly 300 coins, and the IDs are 0 to 1199. CONTROL=1 runs them in turn.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
names=(first second third fourth) mint_pids=()
create_wallets "${names[@]}"; build_client store_mint.go
for name in "${names[@]}"; do ./client "$name" 300 0 || abort_case "the mint was not stored"; done
# repeat_mint WALLET_DIRECTORY repeats the command line while it exits 3, as its error advises.
repeat_mint() {
	cp fleet/mint-key.toml "$1.key"
	for _ in {1..12}; do "$lodestone" mint 300 --dir "$1" --key "$1.key" --yes --json >"$1.json"; [ $? = 3 ] || break; done
}
for name in "${names[@]}"; do repeat_mint "$name" & mint_pids+=($!); ! is_control || wait $!; done
wait "${mint_pids[@]}"
[ "$(jq -s 'all(.is_repeat)' "${names[@]/%/.json}")" = true ] || abort_case "a command did not continue its stored mint"
counts=$(for name in "${names[@]}"; do echo "$(jq .saved "$name.json")/$(get_owned_count "$name")"; done | paste -sd ' ')
[ "$counts" = "300/300 300/300 300/300 300/300" ] || fail "the saved and owned counts are $counts, expected 300 each"
summary=$(jq -sc '[.[].coins[].id] | unique | [length, max]' "${names[@]/%/.json}")
[ "$summary" = '[1200,1199]' ] || fail "the number of distinct IDs and the highest are $summary, expected [1200,1199]"
has_generation 0 1200 0 || fail "coin 1200 exists, expected 1200 coins"
echo "PASS: each mint created 300 coins after $SECONDS s"
