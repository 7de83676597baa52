#!/bin/bash
# A mint reaches only 5 servers and stays pending. The mint key is then replaced, as in the runbook. With all 25 servers serving,
# `resume` must give those coins an outcome, and must save a later pending mint of the new key.
# CONTROL=1 lets the first mint reach no server. It needs root, nft and a network namespace of its own.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
# block_tcp FIRST_SERVER_INDEX rejects wallets' large TCP packets, which carry ballots, to that server and all later ones. A mint's check of its IDs passes.
block_tcp() {
	local ports=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | tail -n +$(($1 + 1)) | paste -sd,)
	nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input tcp dport { $ports } meta length gt 4000 reject with tcp reset" || abort_case "nft failed"
}
# leave_mint_pending KEY_FILE FIRST_BLOCKED_SERVER_INDEX
leave_mint_pending() {
	block_tcp "$2"
	"$lodestone" mint 50 --dir issuer --key "$1" --idempotency-key "$1" --yes --timeout 4s >mint.log 2>&1; local exit_code=$?
	nft delete table ip outage
	[ $exit_code = 3 ] || { cat mint.log; abort_case "mint exits $exit_code during the outage, expected 3"; }
}
has_round_1() { [ "$(get_coin_state 24 1 | jq .round)" = 1 ]; }
has_succession() { [ "$(curl -s --noproxy '*' "http://$(get_status_address "$1")/status.json" | jq .fleet_sequence)" = 1 ]; }
create_wallets issuer; mint_coins issuer 1
if is_control; then leave_mint_pending fleet/mint-key.toml 0; else leave_mint_pending fleet/mint-key.toml 5; fi

run_setup fleet mint-key new-mint
run_setup fleet propose --json --fleet fleet/fleet.toml --mint-public new-mint/mint-public.toml --output proposal.toml
fingerprint=$(jq -r .fingerprint setup.log)
for index in $(seq 0 18); do sign_as_operator "$index" "$fingerprint" proposal.toml "signature-$index.toml"; done
run_setup fleet amend --fleet fleet/fleet.toml --output successor.toml signature-*.toml
install -m 644 successor.toml fleet/fleet.toml
install -m 644 successor.toml issuer/fleet.toml
for index in $(seq 0 24); do wait_until 20 has_succession "$index" || abort_case "server $index lacks the succession after 20 s"; done
is_control || wait_until 60 has_round_1 || abort_case "the abandoned votes remain after 60 s"
sleep 2

"$lodestone" wallet resume --dir issuer --timeout 15s; first_exit_code=$?
pending_count=$("$lodestone" wallet balance --dir issuer --json | jq .incoming)
leave_mint_pending new-mint/mint-key.toml 0
"$lodestone" wallet resume --dir issuer --timeout 10s
"$lodestone" wallet check --dir issuer | tail -n 4
minted_count=$(($(get_owned_count issuer) - 1))
summary="with 25 servers serving, resume exits $first_exit_code and leaves $pending_count coins of the old key pending; it saves $minted_count of 50 coins of the new key"
[ "$pending_count" = 0 ] && [ $minted_count = 50 ] || fail "$summary; expected 0 pending and 50 saved"
echo "PASS: $summary"
