#!/usr/bin/env bash
# docs/accounts.md: a read that fails is not damage. A repeated key pays once.
# Reads of a host's intact wallet.db fail with EIO during one request. Afterwards the disk works, and the client repeats an earlier send.
# If the answer is data_damaged, the administrator does what the message says. The repeat must return the first payment.
# A daemon that exits is started again. CONTROL=1 injects no error. This script needs strace.
support_directory=$(realpath "$(dirname "$0")/../support")
command -v strace >/dev/null || { echo "ERROR: strace is missing"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"
# send_coins KEY writes the answer to response.json.
send_coins() { call_api /wallets/alice/v1/send -H "Idempotency-Key: $1" -d '{"count": 2}' >response.json; }
create_wallets payer shop; mint_coins payer 10
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
create_hosted_wallet alice; fund_hosted_wallet alice 10
send_coins order-1; first_id=$(jq -r .id response.json); jq -r .payment response.json >payment
run_setup wallet receive payment --dir shop

if [ "${CONTROL:-0}" != 1 ]; then
	strace -f -p "$daemon_id" -P "$PWD/host/wallet.db" -e trace=pread64 -e inject=pread64:error=EIO -o strace.log 2>strace.stderr & strace_pid=$!
	for _ in $(seq 100); do grep -q attached strace.stderr && break; sleep 0.1; done
	send_coins order-2
	kill "$strace_pid" 2>/dev/null; wait "$strace_pid"
	grep -q INJECTED strace.log || { cat strace.stderr; echo "ERROR: no read of wallet.db failed"; exit 2; }
	echo "$(grep -c INJECTED strace.log) failed read(s); that request got $(jq -r .code response.json)"
fi
sleep 3
kill -0 "$daemon_id" 2>/dev/null || { rm host.stdout; start_daemon host; }
send_coins order-1
if [ "$(jq -r .code response.json)" = data_damaged ]; then
	echo "3 s later, with a working disk: $(jq -r .error response.json)"
	cp -r host host-copy; rm -f host-copy/control.socket
	call_setup /v1/wallets -d '{"id": "alice", "recover": true}'
	send_coins order-1; second_id=$(jq -r .id response.json)
	stop_daemon; start_daemon host-copy; send_coins order-1
	echo "a copy of the directory from before the recovery answers with payment $(jq -r .id response.json); the first was $first_id"
	[ "$second_id" = "$first_id" ] || fail "an intact wallet stayed data_damaged, and after the advised recovery the key order-1 made a second payment, $second_id"
fi
[ "$(jq -r .id response.json)" = "$first_id" ] || fail "the repeat of order-1 answered $(head -c 300 response.json), expected payment $first_id"
echo "PASS: the repeat of order-1 returned the first payment"
