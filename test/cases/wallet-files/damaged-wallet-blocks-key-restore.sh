#!/usr/bin/env bash
# One wallet of a host is damaged, and host.key is lost. The host's backup is restored into its directory.
# Expected: the directory gets its key file, so that the intact wallet serves again. CONTROL=1 leaves out the damage.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_wallets payer; mint_coins payer 12; create_host host; start_daemon host || exit 2
for name in alice bob; do create_hosted_wallet $name >/dev/null; fund_hosted_wallet $name 6; done; stop_daemon
run_setup wallet backup host.backup --dir host
[ "${CONTROL:-0}" = 1 ] || edit_database host/wallet.db "
for page in {page for page, _, key, _ in rows if key[:4] == bytes(4)}: data[page:page + 4096] = bytes(4096)"
rm host/host.key
"$lodestone" wallet restore --hosted host.backup --dir host; restore_exit_code=$?
start_daemon host || fail "the restore exits $restore_exit_code and advises 'recover', but writes no host.key, so serve answers: $(jq -r .error serve.log)"
[ "$(call_api /wallets/bob/v1/balance | jq .owned)" = 6 ] || fail "the intact wallet does not have its 6 coins"
echo "PASS: the intact wallet serves"
