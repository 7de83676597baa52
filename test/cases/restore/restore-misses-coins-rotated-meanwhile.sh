#!/usr/bin/env bash
# docs/backup.md: restore succeeds only if it cannot have missed a coin of the seed.
# The old wallet runs one `rotate` while its backup is restored. The 500 coins belong to the seed all the time,
# so a restore that exits 0 must have them all. CONTROL=1 lets the rotate finish before the restore starts.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
coin_count=500
create_wallets old
run_setup wallet backup old.backup --dir old
mint_coins old "$coin_count"
for attempt in $(seq 30); do
	"$lodestone" wallet rotate --dir old --timeout 60s >rotate.log 2>&1 & rotate_pid=$!
	if [ "${CONTROL:-0}" = 1 ]; then wait "$rotate_pid"; else sleep "0.0$((attempt % 10))"; fi
	"$lodestone" wallet restore old.backup --dir "new-$attempt" --json >restore.json 2>restore.log; restore_status=$?
	wait "$rotate_pid" || { cat rotate.log; echo "ERROR: rotate failed"; exit 2; }
	[ "$restore_status" = 3 ] && continue
	[ "$restore_status" = 0 ] || { cat restore.log; echo "ERROR: restore exited with $restore_status"; exit 2; }
	"$lodestone" wallet check --dir "new-$attempt" >/dev/null 2>&1; check_status=$?
	owned_count=$("$lodestone" wallet balance --dir "new-$attempt" --json | jq .owned)
	[ "$owned_count" = "$coin_count" ] ||
		fail "attempt $attempt: restore exited 0 with $(cat restore.json); after check (exit $check_status) the wallet has $owned_count of $coin_count coins"
done
echo "PASS: no restore of 30 succeeded without all $coin_count coins"
