#!/usr/bin/env bash
# A mint of 3 coins is stored, but no server gets its ballots. Another wallet then mints 2, which take the first two IDs.
# Expected: resume saves one coin and names the remedy, and the same mint ends with exactly 3. CONTROL=1 lets the other wallet mint after the resume.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets first second; build_client store_mint.go; ./client first 3 0 || abort_case "the mint was not stored"
is_control || mint_coins second 2
"$lodestone" wallet resume --dir first 2>resume.log; exit_code=$?
if is_control; then
	mint_coins second 2
else
	[ "$exit_code $(get_owned_count first)" = "3 1" ] && grep -q 'repeat their mint' resume.log || fail "resume exits $exit_code with: $(cat resume.log)"
	"$lodestone" mint 3 --dir first --key fleet/mint-key.toml || fail "the repeat exits $?"
fi
run_setup wallet repair --dir first; run_setup wallet repair --dir second
counts="$(get_owned_count first) $(get_owned_count second)"
[ "$counts" = "3 2" ] && has_generation 0 5 0 || fail "the wallets own $counts coins, expected 3 2 and no sixth coin"
echo "PASS: the mints created 3 and 2 coins"
