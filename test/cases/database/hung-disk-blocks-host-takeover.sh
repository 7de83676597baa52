#!/usr/bin/env bash
# The disk of the active daemon hangs, as a lost network volume does: strace delays its writes and syncs by 60 s.
# PostgreSQL and the standby are healthy. Expected: a daemon whose /readyz answers 200 pays within 30 s. CONTROL=1 delays nothing.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/postgres.bash"
command -v strace >/dev/null || report_error "strace is missing"
start_database
create_funded_host active 1
run_setup wallet move-to-database --dir active --database "$database_url"
copy_host_directory active standby
start_ready_daemon active --database "$database_url" --database-lease 5s; active_pid=$daemon_pid active_url=$daemon_url
start_daemon standby --database "$database_url" --database-lease 5s; standby_url=$daemon_url
if [ "${CONTROL:-0}" != 1 ]; then
	strace -f -qq -y -o disk.trace -e trace=pwrite64,fsync,fdatasync -e signal=none -e inject=pwrite64,fsync,fdatasync:delay_enter=60s -p "$active_pid" &
	strace_pid=$!
	sleep 3; kill -0 $strace_pid || report_error "strace did not attach"
fi
ready_count=0
is_paying() {
	for daemon_url in "$active_url" "$standby_url"; do
		is_ready || continue
		ready_count=$((ready_count + 1))
		call_api /wallets/user-1/v1/send --fail --max-time 5 -H 'Idempotency-Key: payout' -d '{"amount":1}' >/dev/null 2>&1 && return
	done
	return 1
}
wait_until 30 is_paying || {
	head -n 3 disk.trace | cut -c 1-160; echo
	kill -KILL "$active_pid" "$strace_pid"
	fail "no send succeeded in 30 s, although /readyz answered 200 before $ready_count of them; $(grep -ac 'acquired the lease' daemon.log) term has begun," \
		"and the daemons logged $(grep -acE 'WARN|ERROR' daemon.log) warnings"
}
echo "PASS: the ready daemon paid"
