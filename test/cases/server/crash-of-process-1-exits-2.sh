#!/usr/bin/env bash
# A daemon is process 1 of its namespace, as in a container without an init process, and the Go runtime ends it with a fatal error.
# Expected: exit code 134, since 2 promises that nothing was changed. CONTROL=1 makes it a child of process 1.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets shop
script='exec "$@"'; [ "${CONTROL:-0}" != 1 ] || script='"$@"; exit'
unshare --pid --fork --kill-child bash -c "$script" bash "$lodestone" wallet serve --dir shop --listen 127.0.0.1:0 --json >daemon.json 2>daemon.log & parent_pid=$!
wait_until 20 test -s daemon.json || { echo "ERROR: wallet serve printed no URL in 20 s"; exit 2; }
daemon_pid=$parent_pid
while child_pid=$(pgrep -P "$daemon_pid"); do daemon_pid=$child_pid; done
kill -SEGV "$daemon_pid"; wait "$parent_pid"; exit_code=$?
grep -q '^goroutine ' daemon.log || { echo "ERROR: the daemon printed no stack trace"; exit 2; }
[ $exit_code = 134 ] || fail "the crashed daemon exits $exit_code"
echo "PASS: the crashed daemon exits 134"
