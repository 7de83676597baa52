#!/usr/bin/env bash
# All 25 servers lose their data, one at a time, while a wallet is offline. Its coins stay spendable and repairable, so `fleet status`
# must not say that a repair needs more ANs than they have. CONTROL=1 wipes only 7 servers, which leaves 18 ANs.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
wipe_count=25; is_control && wipe_count=7
is_wallet_healthy() { "$lodestone" wallet check --dir dormant >check.log 2>&1; }
create_wallets dormant shop; mint_coins dormant 10
wait_until 20 is_wallet_healthy || abort_case "the minted coins do not pass on all 25 servers: $(cat check.log)"
for ((index = 0; index < wipe_count; index++)); do
	stop_servers "$index"; rm -r "$(get_server_directory "$index")/data"; start_servers "$index"
done
"$lodestone" fleet status --dir fleet >status.txt 2>&1 || abort_case "fleet status exits $?: $(tail -n 5 status.txt)"
tail -n 3 status.txt
"$lodestone" fleet status --dir fleet --json >status.json
[ "$(jq .fewest_ans status.json)" = $((25 - wipe_count)) ] || abort_case "the wipes left $(jq .fewest_ans status.json) ANs"
jq -e 'all(.problems[]; .is_critical | not)' status.json >/dev/null || fail "fleet status calls dormant coins a critical problem"

send_payment dormant 2 payment.txt
"$lodestone" wallet receive payment.txt --dir shop --require 2 || fail "receive of unrepaired coins exits $? after $wipe_count wipes"
"$lodestone" wallet repair --dir dormant >repair.log 2>&1 || fail "repair exits $? after $wipe_count wipes: $(tail -n 1 repair.log)"
is_wallet_healthy || fail "check exits $? after the repair: $(tail -n 1 check.log)"

# A number followed by another unit, such as "13 servers", is no statement about ANs.
an_count=$((25 - wipe_count))
required_count=$(sed -nE 's/.*repair (needs|requires) (at least )?([0-9]+)( ANs.*|[.,;].*)?$/\3/p' status.txt | head -n 1)
((${required_count:-0} <= an_count)) ||
	fail "fleet status says that a repair needs $required_count for coins with $an_count ANs, but they are spendable and repair heals them"
echo "PASS: coins with $an_count ANs are spendable and repairable, and fleet status does not contradict that"
