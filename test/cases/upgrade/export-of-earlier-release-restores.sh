#!/usr/bin/env bash
# A host of v0.4.0 closes and exports an account of 5 coins. After the upgrade its user restores that export, and pays the coins to a new wallet.
# Expected: that works, and the upgraded host then issues no payment of those coins.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.4.0) || { echo "ERROR: cannot build v0.4.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"
create_wallets payer; mint_coins payer 5; run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host; create_hosted_wallet alice; fund_hosted_wallet alice 5; call_setup /v1/wallets/alice/close -d '{"allow_coins":true}'; stop_daemon
echo 'export passphrase' >passphrase; run_setup wallet export-account alice alice.backup --dir host --new-passphrase-file passphrase
run_setup fleet down --dir fleet; lodestone=$current_binary; run_setup fleet up --dir fleet
create_wallets phone
run_as_alice() { "$lodestone" wallet "$@" --dir alice --passphrase-file passphrase || fail "$1 of the export exits $?"; }
run_as_alice restore alice.backup; run_as_alice rotate --restored --yes; run_as_alice send 5 --out payment --yes
"$lodestone" wallet receive payment --dir phone || fail "the payment of the export is not saved"
! "$lodestone" wallet send 1 --closed-account alice --dir host --out void --yes || fail "the host issued a payment of a spent coin"
echo "PASS: the export restores, and the host pays out nothing"
