#!/bin/bash
# Runs `wallet init` and `wallet restore` in existing directories of mode 777. Each must restrict the mode to the owner, or refuse.
# CONTROL=1 lets the commands create the directories.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets original; run_setup wallet backup wallet.backup --dir original
[ "${CONTROL:-0}" = 1 ] || mkdir -m 777 created restored
problems=""
check_mode() { [ $(($(stat -c 0%a "$1") & 077)) = 0 ] || problems+="the wallet directory $1 has mode $(stat -c %a "$1"); "; }
"$lodestone" wallet init --dir created --fleet fleet/fleet.toml >/dev/null && check_mode created
"$lodestone" wallet restore wallet.backup --dir restored >/dev/null && check_mode restored
[ -z "$problems" ] || fail "$problems"
echo "PASS: no wallet directory is accessible to other users"
