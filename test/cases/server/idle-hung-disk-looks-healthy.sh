#!/usr/bin/env bash
# The syncs of an idle server block, as on a lost network volume (strace delays them). /readyz must show that within 30 s,
# before a payment needs the disk. The control makes a payment.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
command -v strace >/dev/null || abort_case "strace is missing"
create_wallets payer payee; mint_coins payer 1; send_payment payer 1 payment; sleep 15
strace -f -qq -o sync.trace -e trace=fsync,fdatasync -e signal=none -e inject=fsync,fdatasync:delay_enter=36s -p "$(get_server_pid 0)" & strace_pid=$!
sleep 2; kill -0 $strace_pid || abort_case "strace did not attach"
is_control && run_setup wallet receive payment --dir payee
is_stall_reported() { [ "$(curl -s --noproxy '*' --max-time 5 -o /dev/null -w '%{http_code}' "http://$(get_status_address 0)/readyz")" = 503 ]; }
wait_until 30 is_stall_reported || fail "/readyz answers 200 after 30 s with a hung disk; the server has attempted $(grep -c sync sync.trace) syncs"
echo "PASS: the stall is reported"
