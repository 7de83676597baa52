#!/usr/bin/env bash
# Five wallets of a host with a limit of 64 MiB each have a pending payment of 4,000 invented coins. The disk stalls (strace delays its syncs), the servers
# reject the coins, and the empty accounts are closed. Expected: the idle host then admits such a payment. CONTROL=1 ends the stall before the closures.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"; . "$support_directory/database.bash"
command -v strace >/dev/null || abort_case "strace is missing"
create_wallets payer; mint_coins payer 1; send_payment payer 1 template.txt; create_host host
GOMEMLIMIT=64MiB start_daemon host && create_hosted_wallet shop >/dev/null || exit 2
python3 - >payment.txt <<'PYTHON'
import base64, hashlib, struct
prefix, encoded = open("template.txt").read().strip().split(":")
body = base64.urlsafe_b64decode(encoded[:32])[4:20] + b"".join(struct.pack(">II", 1000 + id, 1) + bytes(400) for id in range(4000))
data = struct.pack(">I", len(body)) + body
print(f"{prefix}:" + base64.urlsafe_b64encode(data + hashlib.sha256(f"{prefix}:".encode() + data).digest()[:8]).decode().rstrip("="))
PYTHON
receive_payment() { call_api "/wallets/$1/v1/receive?timeout_ms=100" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt | jq -r .code; }
# The host's balance includes only synced outcomes. An account's balance also includes those that wait for a sync.
has_stored_incoming_count() { [ "$(call_api /v1/host/balance | jq .incoming)" = "$1" ]; }
are_payments_rejected() {
	local index
	for index in $(seq 5); do
		[ "$(call_api "/wallets/tenant-$index/v1/balance" | jq .incoming)" = 0 ] || return 1
	done
}
signal_servers STOP $(seq 0 24)
for index in $(seq 5); do create_hosted_wallet "tenant-$index" >/dev/null; receive_payment "tenant-$index" >/dev/null; done
strace -f -qq -o /dev/null -P host/wallet.db -e trace=fdatasync -e inject=fdatasync:delay_enter=600s -p "$daemon_pid" 2>/dev/null & strace_pid=$!; sleep 2
has_stored_incoming_count 20000; is_stored=$?; signal_servers CONT $(seq 0 24)
[ $is_stored = 0 ] && wait_until 120 are_payments_rejected || abort_case "the payments were not stored, or not rejected"
sleep 5; has_stored_incoming_count 20000 || abort_case "a rejection was synced during the disk stall"
is_control && { kill $strace_pid; sleep 5; }
close_pids=(); for index in $(seq 5); do call_api "/v1/wallets/tenant-$index/close" -d '{}' >/dev/null & close_pids+=($!); done
sleep 3; is_control || kill $strace_pid; wait "${close_pids[@]}"; call_api /v1/host/balance
for _ in 1 2 3; do code=$(receive_payment shop); [ "$code" = busy ] || { echo "PASS: the payment is admitted, and answers $code"; exit 0; }; sleep 3; done
fail "the idle host, which has no pending coin, answers busy to a payment of 4,000 coins"
