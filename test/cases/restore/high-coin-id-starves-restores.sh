#!/usr/bin/env bash
# The fleet has 25 coins, of which one has an ID near 2^32. RESTORE_COUNT wallets of 3 coins are then restored at once, with the default timeout.
# Expected: each restore succeeds. CONTROL=1 gives that coin the next ID. It takes up to 5 minutes.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/faults.bash"
restore_count=${RESTORE_COUNT:-8}
for index in $(seq "$restore_count"); do
	create_wallets "owner-$index"; run_setup wallet backup "owner-$index.backup" --dir "owner-$index"; mint_coins "owner-$index" 3
done
create_wallets stranger
if is_control; then mint_coins stranger 1; else mint_coins_from stranger 1 4294000000; fi
started_at=$SECONDS restore_pids=() failure_count=0
for index in $(seq "$restore_count"); do
	"$lodestone" wallet restore "owner-$index.backup" --dir "restored-$index" >"restore-$index.log" 2>&1 & restore_pids+=($!)
done
for pid in "${restore_pids[@]}"; do wait "$pid" || failure_count=$((failure_count + 1)); done
grep -h -m 1 '^lodestone:' restore-*.log | head -n 1
[ $failure_count = 0 ] || fail "$failure_count of $restore_count restores fail after $((SECONDS - started_at)) s, with 25 idle servers"
echo "PASS: $restore_count restores took $((SECONDS - started_at)) s"
