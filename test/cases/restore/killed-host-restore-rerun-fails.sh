#!/bin/bash
# Kills `restore --hosted` at its output, and runs it again as its help text says. CONTROL=1 does the same to the restore of one wallet.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
flags=(--hosted); is_control && flags=()
run_setup wallet init "${flags[@]}" --dir original --fleet fleet/fleet.toml
run_setup wallet backup original.backup --dir original
run_with_closed_stdout "$lodestone" wallet restore "${flags[@]}" original.backup --dir restored
[ $? = 141 ] || abort_case "the first restore was not killed by SIGPIPE"
"$lodestone" wallet restore "${flags[@]}" original.backup --dir restored || fail "the rerun exits $?, expected 0"
echo "PASS: the rerun finished the restore"
