#!/usr/bin/env bash
# A standby has no free file descriptor for 3 s, during which the active daemon stops. Expected: it stays, and serves afterwards.
# CONTROL=1 has the same fault in a standby that has served before.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/postgres.bash"
start_database
create_funded_host first 1
run_setup wallet move-to-database --dir first --database "$database_url"
copy_host_directory first second
start_ready_daemon first --database "$database_url"; first_pid=$daemon_pid first_url=$daemon_url
start_daemon second --database "$database_url"
active_pid=$first_pid standby_pid=$daemon_pid standby_url=$daemon_url
if [ "${CONTROL:-0}" = 1 ]; then
	kill -STOP "$first_pid"; wait_until 30 is_ready || report_error "the second daemon has not taken over"; kill -CONT "$first_pid"
	active_pid=$daemon_pid standby_pid=$first_pid standby_url=$first_url
fi
sleep 5
prlimit --pid "$standby_pid" --nofile="$(($(ls "/proc/$standby_pid/fd" | wc -l) + 1)):" || report_error "prlimit failed"
kill "$active_pid"; wait "$active_pid"; sleep 3
prlimit --pid "$standby_pid" --nofile=1024: 2>/dev/null || { wait "$standby_pid"; fail "the standby exited with code $?: $(tail -n 1 daemon.log)"; }
daemon_url=$standby_url
wait_until 30 is_ready || fail "the standby does not serve: $(tail -n 1 daemon.log)"
echo "PASS: the standby outlasted the fault"
