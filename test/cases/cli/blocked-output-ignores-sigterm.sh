#!/usr/bin/env bash
# SIGTERM ends a command whose standard output is a full pipe, as behind a pager. CONTROL=1 reads the pipe.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 500
mkfifo output.pipe
if is_control; then cat output.pipe >/dev/null & else sleep 30 <output.pipe & fi
"$lodestone" wallet send 500 --dir payer --yes >output.pipe 2>send.log & send_pid=$!
wait_until 20 test -s send.log || abort_case "send printed nothing in 20 s"
sleep 0.5; kill -TERM $send_pid 2>/dev/null
has_exited() { ! kill -0 $send_pid 2>/dev/null; }
if ! wait_until 5 has_exited; then
	"$lodestone" wallet balance --dir payer >/dev/null 2>&1; balance_code=$?
	kill -KILL $send_pid
	fail "send still runs 5 s after SIGTERM, and balance exits $balance_code"
fi
echo "PASS: send has exited"
