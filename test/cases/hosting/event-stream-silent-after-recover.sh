#!/bin/bash
# Keeps /v1/events open while a damaged hosted wallet is recovered, and then pays that wallet. The stream must report the payment or end.
# CONTROL=1 leaves the wallet undamaged.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/database.bash"
create_wallets payer; mint_coins payer 20; create_host host
start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
create_hosted_wallet bob >/dev/null || { echo "ERROR: the wallet was not created"; exit 2; }
# The history must fill several pages, so that the damaged one is not read at the start.
fund_hosted_wallet bob 10; rm payment-bob
for index in $(seq 150); do call_api /wallets/bob/v1/rotate -X POST -H "Idempotency-Key: rotate-$index" --fail >/dev/null || exit 2; done
stop_daemon
# Flips one bit in an operation row (table 3) in the middle of the history.
[ "${CONTROL:-0}" = 1 ] || edit_database host/wallet.db 'row = [row for row in rows if row[2][:5] == bytes([0, 0, 0, 0, 3])][75]; data[row[1] + len(row[2]) + 30] ^= 1'
start_daemon host || { echo "ERROR: the daemon did not restart"; exit 2; }
call_api /wallets/bob/v1/events --no-buffer --fail >events.txt & stream_pid=$!
sleep 1
[ -s events.txt ] || { echo "ERROR: the stream did not start"; exit 2; }
echo "history: $(call_api '/wallets/bob/v1/history?limit=1000' | cut -c1-80)"
call_api /v1/wallets --fail -d '{"id":"bob","recover":true}' >/dev/null || { echo "ERROR: recover failed"; exit 2; }
send_payment payer 5 payment.txt
call_api /wallets/bob/v1/receive --fail -H 'Idempotency-Key: order-1' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null || exit 2
sleep 17
kill -0 $stream_pid 2>/dev/null || { echo "PASS: the stream ended"; exit 0; }
echo "balance: $(call_api /wallets/bob/v1/balance)"
grep -q '"owned":15' events.txt || fail "the stream is open and sends keep-alive messages ($(grep -c keep-alive events.txt)), but its last event is $(grep ^data events.txt | tail -n 1)"
echo "PASS: the stream reported the payment"
