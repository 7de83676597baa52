#!/usr/bin/env bash
# Another session locks lodestone_rows for 25 s, as VACUUM FULL of a large table does. No uncached account can pay.
# Expected: /readyz does not answer 200 throughout. CONTROL=1 takes no lock.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/postgres.bash"
start_database
create_funded_host host 10
run_setup wallet move-to-database --dir host --database "$database_url"
start_ready_daemon host --database "$database_url"
[ "${CONTROL:-0}" = 1 ] || { run_sql 'BEGIN; LOCK lodestone_rows; SELECT pg_sleep(25); COMMIT' lodestone >/dev/null & }
sleep 1
for index in $(seq 10); do
	[ "$(send_coin "user-$index" payout)" = unavailable ] && is_ready || { echo "PASS: /readyz agrees with send $index"; exit; }
done
fail "10 consecutive sends of different accounts answered unavailable, and /readyz answered 200 after each"
