#!/usr/bin/env bash
# A `wallet restore` of release v0.1.0 fails because the servers are down for the upgrade. The new release then opens that directory.
# Expected: `resume` finishes the restore, or fails. CONTROL=1 upgrades from release v0.2.0.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
release=v0.1.0; [ "${CONTROL:-0}" != 1 ] || release=v0.2.0
LODESTONE=$(build_release $release) || { echo "ERROR: release $release does not build"; exit 2; }
. "$support_directory/common.bash"
create_wallets owner; run_setup wallet backup owner.backup --dir owner; mint_coins owner 10
run_setup fleet down --dir fleet
"$lodestone" wallet restore owner.backup --dir restored --timeout 1s; exit_code=$?
[ $exit_code = 3 ] || { echo "ERROR: restore without servers exits $exit_code, expected 3"; exit 2; }
lodestone=$current_binary; run_setup fleet up --dir fleet
"$lodestone" wallet resume --dir restored || { echo "PASS: resume reports a failure"; exit 0; }
owned_count=$("$lodestone" wallet balance --dir restored --json | jq .owned)
[ "$owned_count" = 10 ] || fail "resume exits 0, and the restored wallet has $owned_count of its 10 coins"
echo "PASS: resume finished the restore"
