#!/usr/bin/env bash
# A mint without a key dies before it prints. resume then reports no coin. The same command line must finish the first mint.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets issuer
mint_command=("$lodestone" mint 5 --dir issuer --key fleet/mint-key.toml --yes)
run_with_closed_stdout "${mint_command[@]}" && abort_case "the mint survived SIGPIPE"
resumed_count=0
is_control || { resumed_count=$("$lodestone" wallet resume --dir issuer --json | jq -e .saved) || abort_case "resume failed"; }
[ "$resumed_count" = 5 ] && { echo "PASS: resume reports the killed mint"; exit 0; }
"${mint_command[@]}" || abort_case "the repeated mint failed"
owned_count=$(get_owned_count issuer)
[ "$owned_count" = 5 ] || fail "$owned_count coins exist, although resume reported $resumed_count and the commands reported one mint of 5"
echo "PASS: 5 coins exist"
