#!/bin/bash
# A payment with 13 valid spend tokens is presented for a coin in round 1, while those 13 servers pause for under a second.
# A coin that `receive` calls invalid must stay the payer's. CONTROL=1 presents the unaltered payment, with the same pauses.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
pause_seconds=(0.3 0.5 0.7 0.9) coin_ids=(0 1 2 3)
create_wallets payer payee rival
mint_coins payer 4
for id in "${coin_ids[@]}"; do
	run_setup wallet send --coins "$id" --dir payer --out "payment-$id.txt" --yes
	if is_control; then cat; else python3 "$support_directory/alter_payment.py" 0 11; fi <"payment-$id.txt" >"presented-$id.txt"
done
# The servers drop 12 abandoned votes by moving to round 1.
sleep 1; stop_servers $(seq 12 24)
for id in "${coin_ids[@]}"; do "$lodestone" wallet receive "payment-$id.txt" --dir rival --timeout 1s >/dev/null 2>&1; done
for id in "${coin_ids[@]}"; do require_coin_votes "$id" $(seq 0 11); done
start_servers $(seq 12 24)
has_first_round() { local id; for id in "${coin_ids[@]}"; do [ "$(get_coin_state 0 "$id" | jq .round)" = 1 ] || return 1; done; }
wait_until 60 has_first_round || abort_case "the abandoned votes were not cleared in 60 s"
sleep 2
server_pids=$(for index in $(seq 12 24); do get_server_pid "$index"; done)
for id in "${coin_ids[@]}"; do
	kill -STOP $server_pids
	(sleep "${pause_seconds[id]}"; kill -CONT $server_pids) &
	"$lodestone" wallet receive "presented-$id.txt" --dir payee --json 2>/dev/null | tee -a results.json
	wait; sleep 1
	# Thirteen votes can be completed at any later time.
	is_control || for index in $(seq 12 24); do has_vote "$index" "$id" && fail "server $index has voted for the altered coin $id"; done
done
invalid_count=$(jq -s 'map(.invalid) | add' results.json)
"$lodestone" wallet cancel --all --dir payer --yes 2>/dev/null
"$lodestone" wallet resume --dir payee >/dev/null 2>&1
payer_count=$(get_owned_count payer) payee_count=$(get_owned_count payee)
[ $((payer_count + payee_count)) = 4 ] ||
	fail "receive called $invalid_count of 4 coins invalid, but its ballots moved some: after cancel and resume the payer owns $payer_count and the payee $payee_count"
is_control || [ "$invalid_count $payer_count" = "4 4" ] || fail "receive called $invalid_count coins invalid and the payer owns $payer_count, expected 4 and 4"
echo "PASS: the payer owns $payer_count coins and the payee $payee_count"
