#!/usr/bin/env bash
# Under v0.4.0 a wallet has a pending receive and a pending rotate, and a hosted wallet a token and a pending receive. All is upgraded.
# Expected: each transfer finishes and is reported, the token works, and v0.4.0 then refuses both directories without changing them.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.4.0) || { echo "ERROR: cannot build v0.4.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"
earlier_binary=$lodestone
create_wallets payer payee; mint_coins payer 6; send_payment payer 3 payment; send_payment payer 2 hosted-payment
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
create_hosted_wallet alice; token=$(get_field token <setup.log)
receive_hosted() {
	curl -sS -H "Authorization: Bearer $token" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @hosted-payment \
		"$base_url/wallets/alice/v1/receive?timeout_ms=$1"
}
run_setup fleet down --dir fleet
receive_hosted 1000 >pending.json; stop_daemon
pending_counts="$(jq '.result.pending // .pending' pending.json) $("$lodestone" wallet receive payment --dir payee --timeout 1s --json | jq .pending)"
pending_counts+=" $("$lodestone" wallet rotate --dir payer --timeout 1s --json | jq .pending)"
[ "$pending_counts" = "2 3 1" ] || { echo "ERROR: the pending counts are $pending_counts, expected 2 3 1"; exit 2; }

lodestone=$current_binary; run_setup fleet up --dir fleet; start_daemon host
saved_counts="$(receive_hosted 60000 | jq .saved) $("$lodestone" wallet receive payment --dir payee --json | jq .saved)"
saved_counts+=" $("$lodestone" wallet resume --dir payer --json | jq .saved)"
stop_daemon
[ "$saved_counts" = "2 3 1" ] || fail "the saved counts are $saved_counts, expected 2 3 1"
for name in payee host; do
	digests=$(sha256sum "$name"/*.db*)
	! "$earlier_binary" wallet balance --dir "$name" 2>refusal || fail "v0.4.0 opens the upgraded $name"
	grep -q 'use the newer program' refusal || fail "v0.4.0 refuses $name with: $(cat refusal)"
	[ "$digests" = "$(sha256sum "$name"/*.db*)" ] || fail "v0.4.0 changed the upgraded $name"
done
echo "PASS: the transfers finished, and the earlier release refuses the directories"
