#!/usr/bin/env bash
# A `receive` is killed after it has saved some coins and before it has printed anything. The user runs `resume`,
# as `balance` advises, and then the same `receive`. One of them must report the whole payment as saved.
# CONTROL=1 omits the `resume`.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
get_count() { grep -o "\"$1\":[0-9]*" | head -n 1 | cut -d: -f2; }
count_coins() { "$lodestone" wallet balance --dir "$1" --json | get_count "$2"; }
create_wallets payer
for delay in 0.6 0.4 0.9 0.25 1.3 0.15 2 3; do
	payee=payee$delay; create_wallets "$payee"; mint_coins payer 5000; send_payment payer 5000 "payment$delay"
	"$lodestone" wallet receive "payment$delay" --dir "$payee" --json --timeout 60s >first.json 2>/dev/null & receive_pid=$!
	sleep "$delay"; kill -9 $receive_pid 2>/dev/null; wait $receive_pid 2>/dev/null
	[ ! -s first.json ] && [ "$(count_coins "$payee" owned)" -gt 0 ] && [ "$(count_coins "$payee" incoming)" -gt 0 ] || continue
	resumed_count=0
	if [ "${CONTROL:-0}" != 1 ]; then
		"$lodestone" wallet resume --dir "$payee" --json --timeout 60s >resume.json || { echo "ERROR: resume failed"; exit 2; }
		resumed_count=$(get_count saved <resume.json)
	fi
	"$lodestone" wallet receive "payment$delay" --dir "$payee" --json --timeout 60s >second.json; exit_code=$?
	received_count=$(get_count saved <second.json)
	[ "$resumed_count" = 5000 ] || [ $((resumed_count + received_count)) = 5000 ] || [ $exit_code = 0 ] ||
		fail "resume reports saved=$resumed_count, and the rerun of receive exits $exit_code with saved=$received_count; no command reports the other $((5000 - resumed_count - received_count)) of the $(count_coins "$payee" owned) new coins as saved"
	echo "PASS: resume reports saved=$resumed_count, and the rerun of receive reports saved=$received_count"; exit 0
done
echo "ERROR: no kill interrupted the transfer"; exit 2
