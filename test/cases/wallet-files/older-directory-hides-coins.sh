#!/usr/bin/env bash
# A wallet with 10 coins is copied, as by a phone's automatic backup. It pays 3 coins and receives 50, and then the copy replaces it.
# Within 20 s online it must own 57 coins, and no send may give a void payment. A send is refused with 409 until the user consents
# to a rotate, and must then give a payment. Directly after the start it may be refused with 409 or 503.
# CONTROL=1 keeps the directory.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
failures=
add_failure() { failures+="${failures:+; }$*"; }
restore_older_copy() { is_control || { rm -r phone && cp -r older phone; } || abort_case "the directory cannot be replaced"; }
has_owned_count() { owned_count=$(call_api /v1/balance | jq .owned); [ "$owned_count" = "$1" ]; }
# request_payment IDEMPOTENCY_KEY sets status, and succeeds if it is 200.
request_payment() {
	status=$(call_api /v1/send -H "Idempotency-Key: $1" -d '{"count":3}' -o response.json -w '%{http_code}')
	[ "$status" = 200 ]
}
# verify_payment DESCRIPTION passes the payment of the last response to a payee.
verify_payment() {
	jq -r .payment response.json | "$lodestone" wallet receive - --dir second-shop --require 3 ||
		add_failure "a send $1 gives a void payment, whose receive exits $?"
}
create_wallets bank phone first-shop second-shop; mint_coins bank 60
send_payment bank 10 first-income.txt; run_setup wallet receive first-income.txt --dir phone
cp -a phone older
send_payment phone 3 purchase.txt; run_setup wallet receive purchase.txt --dir first-shop
send_payment bank 50 second-income.txt; run_setup wallet receive second-income.txt --dir phone

restore_older_copy; start_daemon phone
wait_until 20 has_owned_count 57 || add_failure "the wallet reports $owned_count owned coins after 20 s online, expected 57"
if ! is_control; then
	call_api /v1/gap | jq '{restore_id}' | call_api /v1/gap/acknowledge -d @- --fail -o gap.json || add_failure "the gap stays open"
	request_payment refused; [ "$status $(jq -r .code response.json)" = "409 restored_coins" ] || add_failure "send answers $status before the consent"
	call_api /v1/rotate -H 'Idempotency-Key: consent' -d '{"restored":true}' --fail -o rotation.json || add_failure "the rotate fails"
fi
if wait_until 10 request_payment late; then verify_payment "after the consent"; else add_failure "send answers $status for 10 s: $(cat response.json)"; fi
stop_daemon

# The copy returns again, so that this send precedes any search for coins.
restore_older_copy; start_daemon phone
if request_payment early; then
	verify_payment "directly after the start"
elif [[ $status != 409 && $status != 503 ]]; then
	add_failure "a send directly after the start answers $status, expected 200, 409 or 503"
fi
[ -z "$failures" ] || fail "$failures"
echo "PASS: the wallet reports 57 owned coins, and no payment is void"
