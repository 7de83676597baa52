#!/usr/bin/env bash
# The wallet.log of release v0.1.0 loses its last receive: the bytes from the end of an earlier batch read as zeros. The new release converts it.
# Expected: it reports damage or an unfinished restore, or `resume` finds the coins. CONTROL=1 zeroes from the next sector boundary, within a batch.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.1.0) || { echo "ERROR: the earlier release does not build"; exit 2; }
. "$support_directory/common.bash"
create_wallets payer payee; mint_coins payer 10
send_payment payer 5 first.txt; run_setup wallet receive first.txt --dir payee
intact_size=$(stat -c %s payee/wallet.log)
send_payment payer 5 second.txt; run_setup wallet receive second.txt --dir payee
full_size=$(stat -c %s payee/wallet.log)
[ "${CONTROL:-0}" != 1 ] || intact_size=$((intact_size / 512 * 512 + 512))
truncate -s "$intact_size" payee/wallet.log; truncate -s "$full_size" payee/wallet.log
run_setup fleet down --dir fleet; lodestone=$current_binary; run_setup fleet up --dir fleet
"$lodestone" wallet resume --dir payee || { echo "PASS: resume reports the damage"; exit 0; }
owned_count=$("$lodestone" wallet balance --dir payee --json | jq .owned)
[ "$owned_count" = 10 ] || fail "resume exits 0, and the converted wallet has $owned_count of its 10 saved coins"
echo "PASS: the wallet has all its coins"
