#!/usr/bin/env bash
# A mint without a key gets SIGKILL at its last system call, so a script sees a failure and repeats the command line.
# One mint must result. A program that requires --idempotency-key without a terminal also passes.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
command -v strace >/dev/null || abort_case "strace is missing"
create_wallets issuer
mint_command=("$lodestone" mint 5 --dir issuer --key fleet/mint-key.toml --yes)
# The control kills the command before the key's release, at its write to standard output.
if is_control; then run_with_closed_stdout "${mint_command[@]}"; else strace -f -o /dev/null -e trace=exit_group -e inject=exit_group:error=EINTR:signal=KILL "${mint_command[@]}"; fi
exit_code=$?; echo "first exit code: $exit_code"
[ $exit_code != 0 ] || abort_case "the first mint was not killed"
"${mint_command[@]}"
owned_count=$(get_owned_count issuer)
[ "$owned_count" -le 5 ] || fail "a killed mint of 5 coins and its rerun created $owned_count"
echo "PASS: $owned_count coins exist"
