#!/usr/bin/env bash
# A send without a key cannot write its payment (ENOSPC) and exits 1. The user runs the `cancel --payment ID` that its error names.
# No command is killed. The user later follows CHANGELOG.md, "Going back to 23ae138": `resume` and `history --limit 0`.
# Expected: release 23ae138 reads the history and writes a backup. CONTROL=1 lets the send write its payment.
case_directory=$(realpath "$(dirname "$0")")
source "$case_directory/earlier_release.bash"
earlier_binary=$(build_release 23ae138) || { echo "ERROR: cannot build 23ae138"; exit 2; }
source "$case_directory/common.bash"
create_wallets payer; mint_coins payer 3
output_path=/dev/full expected_code=1
[ "${CONTROL:-0}" = 1 ] && output_path=payment expected_code=0
"$lodestone" wallet send 3 --dir payer --yes >"$output_path"; exit_code=$?
[ $exit_code = $expected_code ] || { echo "ERROR: send exits $exit_code, expected $expected_code"; exit 2; }
payment_id=$("$lodestone" wallet history --dir payer --json | jq '.operations[] | select(.kind == "send") | .id')
run_setup wallet cancel --payment "$payment_id" --dir payer --yes
run_setup wallet resume --dir payer
run_setup wallet history --limit 0 --dir payer; cat setup.log
"$earlier_binary" wallet history --dir payer 2>error.log && "$earlier_binary" wallet backup backup.txt --dir payer 2>error.log ||
	fail "after cancel and resume, release 23ae138 refuses the intact wallet: $(cut -c 1-140 error.log)"
echo "PASS: release 23ae138 reads the wallet"
