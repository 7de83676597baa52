#!/bin/bash
# Release v0.2.0 leaves `rotate --coins` pending while the servers are down for the upgrade.
# The new release must finish it when the request is repeated. CONTROL=1 starts the rotate with the new release.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release "${RELEASE:-v0.2.0}") || { echo "ERROR: the earlier release does not build"; exit 2; }
. "$support_directory/common.bash"
create_wallets owner; mint_coins owner 10
run_setup fleet down --dir fleet
[ "${CONTROL:-0}" != 1 ] || lodestone=$current_binary
"$lodestone" wallet rotate --coins 1,2,3 --dir owner --timeout 1s >/dev/null 2>&1; exit_code=$?
[ $exit_code = 3 ] || { echo "ERROR: rotate without servers exits $exit_code, expected 3"; exit 2; }
lodestone=$current_binary
run_setup fleet up --dir fleet
"$lodestone" wallet rotate --coins 1,2,3 --dir owner || fail "the repeat of a pending rotate exits $? after the upgrade"
echo "PASS: the repeat finished the rotate"
