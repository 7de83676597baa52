#!/usr/bin/env bash
# Each attempt of a restore has a third of the time that a whole one takes. Its error says that a repeat continues it.
# Expected: 12 attempts together finish the restore. CONTROL=1 gives an attempt 40 s.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/faults.bash"
create_wallets owner stranger; run_setup wallet backup owner.backup --dir owner; mint_coins owner 3
# The highest coin ID sets the number of scan ranges.
mint_coins_from stranger 1 4294000000
start_time=$(date +%s%3N); run_setup wallet restore owner.backup --dir measured
timeout=$((($(date +%s%3N) - start_time) / 3))ms; [ "${CONTROL:-0}" != 1 ] || timeout=40s
for attempt in {1..12}; do
	"$lodestone" wallet restore owner.backup --dir restored --timeout $timeout && { echo "PASS: attempt $attempt of $timeout finished the restore"; exit 0; }
done
fail "12 attempts of $timeout each have not finished the restore, with 25 idle servers"
