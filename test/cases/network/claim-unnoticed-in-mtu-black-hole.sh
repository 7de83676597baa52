#!/usr/bin/env bash
# The path of `wallet serve` silently drops datagrams above MTU bytes, and carries TCP, as in fix-in-mtu-black-hole.sh.
# Its payment of 2 coins has been claimed. Expected: it notices that by its second check, which starts within 40 s.
# CLAIM_TIMEOUT=620 covers the documented 10 minutes. CONTROL=1 drops nothing. Needs nft.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || exit 2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
mtu=${MTU:-900} claim_timeout=${CLAIM_TIMEOUT:-50}
get_sent_count() { call_api /v1/balance | jq .sent; }
has_noticed_claim() { sleep 1; [ "$(get_sent_count)" = 0 ]; }
create_wallets payer payee; mint_coins payer 4; send_payment payer 2 payment; run_setup wallet receive payment --dir payee
is_control || nft -f - <<-RULES || abort_case "nft failed"
	table inet path { chain input { type filter hook input priority 0; meta l4proto udp meta length > $mtu counter drop; }; }
RULES
start_daemon payer; start_time=$SECONDS
wait_until "$claim_timeout" has_noticed_claim && { echo "PASS: the claim was noticed within $((SECONDS - start_time)) s"; exit 0; }
sent_count=$(get_sent_count); echo "dropped: $(nft list ruleset | grep -o 'packets [0-9]* bytes [0-9]*')"
call_api /v1/check -d '{}' >/dev/null
fail "sent = $sent_count after $claim_timeout s with datagrams above $mtu bytes lost, expected 0; after a manual check, sent = $(get_sent_count)"
