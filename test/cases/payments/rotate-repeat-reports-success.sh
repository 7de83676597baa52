#!/usr/bin/env bash
# docs/cli.md, exit code 3: "run it again". docs/wallet.md, outcome pending: "repeat the command, or run resume".
# The repeat of a `rotate` that lacked a quorum must not exit 0 while that rotation is unfinished.
# CONTROL=1 omits the outage.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
count_coins() { "$lodestone" wallet balance --dir "$1" --json | grep -o "\"$2\":[0-9]*" | cut -d: -f2; }
create_wallets owner; mint_coins owner 20
expected_exit_code=0
if [ "${CONTROL:-0}" != 1 ]; then
	expected_exit_code=3
	run_setup fleet down --dir fleet --server "$(seq -s, 0 12)"
fi
"$lodestone" wallet rotate --dir owner --timeout 3s; exit_code=$?
[ $exit_code = $expected_exit_code ] || { echo "ERROR: the first rotate exits $exit_code, expected $expected_exit_code"; exit 2; }
run_setup fleet up --dir fleet
"$lodestone" wallet rotate --dir owner --timeout 60s; exit_code=$?
owned_count=$(count_coins owner owned) rotating_count=$(count_coins owner rotating)
[ $exit_code != 0 ] || [ "$rotating_count" = 0 ] ||
	fail "with 25 servers serving, the repeated rotate exits 0, but rotating=$rotating_count and owned=$owned_count"
echo "PASS: the repeated rotate exits $exit_code, with rotating=$rotating_count and owned=$owned_count"
