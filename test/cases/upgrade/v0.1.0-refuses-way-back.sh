#!/usr/bin/env bash
# A server of release v0.1.0 takes the upgrade's preliminary snapshot, runs the new release, and goes back.
# Expected: after the restore of the runbook's "Revert an upgrade", which runs the new binary, the old binary starts on that snapshot.
# CONTROL=1 never starts the new release.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.1.0) || { echo "ERROR: the earlier release does not build"; exit 2; }
. "$support_directory/common.bash"
earlier_binary=$lodestone
create_wallets owner; mint_coins owner 10
run_setup server snapshot --dir fleet/server-03 "$PWD/before-upgrade"
run_setup fleet down --dir fleet
if [ "${CONTROL:-0}" != 1 ]; then
	lodestone=$current_binary
	run_setup fleet up --dir fleet; run_setup fleet down --dir fleet
fi
"$current_binary" server restore --dir fleet/server-03 --yes --ignore-rollback-bound before-upgrade || fail "the restore exits with $?"
timeout 10 "$earlier_binary" server run --dir fleet/server-03 2>server.log &
until grep -q msg=listening server.log; do
	kill -0 $! 2>/dev/null || fail "release v0.1.0 does not start on its own snapshot: $(tail -n 1 server.log)"
	sleep 0.1
done
! grep -i damaged server.log || fail "release v0.1.0 dropped a part of its own snapshot"
echo "PASS: the old binary starts on the restored snapshot"
