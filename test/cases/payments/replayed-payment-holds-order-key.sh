#!/bin/bash
# Presents an already credited payment under a new order key, and then a valid payment under that key. The first request saves no coin, so the key
# must stay free. The daemon serves a restored copy, and the original credited the first payment. CONTROL=1 credits it before the restore.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer shop
mint_coins payer 4
send_payment payer 2 old.txt
send_payment payer 2 new.txt
run_setup wallet backup shop.backup --dir shop
is_control && run_setup wallet receive old.txt --dir shop
run_setup wallet restore shop.backup --dir shop-new
is_control || run_setup wallet receive old.txt --dir shop
start_daemon shop-new
receive_payment() { call_api /v1/receive -H 'Idempotency-Key: order-18' -H 'Content-Type: text/plain' --data-binary "@$1"; }
receive_payment old.txt | tee old.json
[ "$(jq -c '[.code, .result.saved, .result.pending]' old.json)" = '["already_received",0,0]' ] || abort_case "the replayed payment was not refused as already_received"
receive_payment new.txt | tee new.json
[ "$(jq .saved new.json)" = 2 ] || fail "the valid payment got $(jq -r .code new.json), although the key's first receive left no coin saved or pending"
echo "PASS: the key stayed free"
