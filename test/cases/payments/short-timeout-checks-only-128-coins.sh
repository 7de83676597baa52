#!/usr/bin/env bash
# With 24 of 25 servers answering within milliseconds, check and preview of 200 coins with a timeout of 500 ms report their answers.
# CONTROL=1 leaves server 0 running.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer payee; mint_coins payer 200; send_payment payer 200 payment.txt
is_control || stop_servers 0
failure_count=0
for _ in 1 2 3; do
	"$lodestone" wallet check --dir payer --timeout 500ms --json >check.json 2>check.log; check_code=$?
	"$lodestone" wallet preview payment.txt --dir payee --timeout 500ms >preview.log 2>&1; preview_code=$?
	[ $check_code = 3 ] && [ $preview_code = 3 ] && failure_count=$((failure_count + 1))
done
run_setup wallet receive payment.txt --dir payee --timeout 500ms
[ $failure_count -lt 3 ] || fail "check and preview exit 3 three times, while receive succeeds with the same timeout: $(jq -r .error check.log)"
echo "PASS: check exits $check_code and preview $preview_code"
