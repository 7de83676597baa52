#!/usr/bin/env bash
# docs/backup.md: "The salvaged wallet is consistent", and the key of a destroyed mint is refused. A host mints 5 coins for an account,
# which spends 2 and rotates the rest. The host is killed, and loses one of the mint's records of the write-ahead log. After the salvage, a repeat
# of the mint must not report coins as never minted. CONTROL=1 damages nothing.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
call_setup() { call_api "$1" --fail-with-body -H "Idempotency-Key: $2" -d "$3" >setup.log || abort_case "$1 answered $(cat setup.log)"; }
# list_last_records prints the offsets of the 3 newest records of the write-ahead log, whose layout is in `go doc ./internal/treefile`.
list_last_records() {
	python3 - host/wallet.db <<'PYTHON'
import struct, sys
data, records = open(sys.argv[1], "rb").read(), []
for offset in range(8192, len(data) - 4096, 4096):
    position, _, page_index, page_count = struct.unpack_from("<QIII", data, offset + 12)
    if page_index == 0 and 0 < page_count < 300 and data[offset:offset + 4096] == data[offset + 4096:offset + 8192]:
        records.append((position, offset))
print(*(offset for _, offset in sorted(records)[-3:]))
PYTHON
}
create_wallets customer; run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host --mint-key fleet/mint-key.toml
# A file has a write-ahead log from 8 MiB on.
call_setup /v1/wallets unused '{"id":"large"}'
while (($(stat -c %s host/wallet.db) < 8500000)); do call_setup /v1/wallets/large/mint "fill-$SECONDS-$RANDOM" '{"amount":30000}'; done
stop_daemon; start_daemon host --mint-key fleet/mint-key.toml
call_setup /v1/wallets unused '{"id":"shop"}'; call_setup /v1/wallets/shop/mint deposit-1 '{"amount":5}'
record_offsets=$(list_last_records) || abort_case "wallet.db has no write-ahead log"
call_setup /wallets/shop/v1/send order-1 '{"amount":2}'; jq -r .payment setup.log >payment
run_setup wallet receive payment --dir customer; call_setup /wallets/shop/v1/rotate rotation-1 '{}'; call_setup /wallets/shop/v1/check unused '{}'
kill -KILL "$daemon_pid"; wait "$daemon_pid" 2>/dev/null
for record_offset in $record_offsets; do
	rm -rf damaged restored host.backup; cp -a host damaged
	is_control || dd if=/dev/zero of=damaged/wallet.db bs=4096 seek=$((record_offset / 4096)) count=2 conv=notrunc status=none
	run_setup wallet backup host.backup --skip-damaged --dir damaged
	run_setup wallet restore --hosted host.backup --dir restored
	start_daemon restored --mint-key fleet/mint-key.toml
	call_api /v1/wallets/shop/mint -H 'Idempotency-Key: deposit-1' -d '{"amount":5}' >result.json
	stop_daemon
	[[ $(jq -r '.code // "ok"' result.json) =~ ^(ok|outcome_unknown|idempotency_key_reused)$ ]] ||
		fail "all 5 coins were minted, but the repeat answers $(jq -c '[.code, .error, .result.saved]' result.json)"
done
echo "PASS: the repeat denies no minted coin"
