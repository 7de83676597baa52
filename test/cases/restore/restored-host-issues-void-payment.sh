#!/usr/bin/env bash
# After the host's backup, an account pays half of its coins within the host and half to another wallet. The host is restored from that
# backup, and both payees claim after the restore has finished. Within 30 s the host must have noticed the claims, without a new gap.
# The account's next send must be refused, and its hosted payee's must be valid. CONTROL=1 keeps the host.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
. "$support_directory/hosted.bash"
# get_host_count FIELD prints that field of the host's balance.
get_host_count() { call_api /v1/host/balance | jq ".$1"; }
has_host_count() { [ "$(get_host_count "$1")" = "$2" ]; }
create_wallets payer supplier shop; mint_coins payer 10
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host
create_hosted_wallet alice; create_hosted_wallet bob; fund_hosted_wallet alice 10
run_setup wallet backup host.backup --dir host
for payee in bob supplier; do
	call_setup /wallets/alice/v1/send -H "Idempotency-Key: $payee" -d '{"count":5}'; get_field payment <setup.log >"$payee.txt"
done
if ! is_control; then
	stop_daemon; rm -r host
	run_setup wallet restore --hosted host.backup --dir host
	start_daemon host
	wait_until 60 has_host_count restoring_count 0 || abort_case "the host's restore has not finished after 60 s"
fi
gap=$(call_api /v1/host/gap)
call_setup /wallets/bob/v1/receive -H 'Idempotency-Key: income' -H 'Content-Type: text/plain' --data-binary @bob.txt
run_setup wallet receive supplier.txt --dir supplier
wait_until 30 has_host_count owned 5 ||
	fail "the wallets report $(($(get_host_count owned) + $(get_owned_count supplier))) owned coins of 10 that exist"
[ "$(call_api /v1/host/gap)" = "$gap" ] || fail "the late claims have changed the gap from $gap to $(call_api /v1/host/gap)"

call_api /v1/host/gap | jq '{restore_id}' >gap.json; call_setup /v1/host/gap/acknowledge -d @gap.json
status=$(call_api /wallets/alice/v1/send -H 'Idempotency-Key: shop' -d '{"count":3}' -o response.json -w '%{http_code}')
[ "$status" = 409 ] || fail "a send of claimed coins answers $status, expected 409: $(head -c 80 response.json)"
call_setup /wallets/bob/v1/send -H 'Idempotency-Key: shop' -d '{"count":3}'; get_field payment <setup.log >shop.txt
"$lodestone" wallet receive shop.txt --dir shop --require 3 || fail "send answers 200 with a void payment, whose receive exits $?"
echo "PASS: the wallets report 10 owned coins, and no payment is void"
