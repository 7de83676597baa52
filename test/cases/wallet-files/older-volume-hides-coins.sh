#!/usr/bin/env bash
# A wallet with 10 coins pays 3 and receives 50. Then its earlier content returns within the same inodes, as from a block-level snapshot.
# Within 60 s online after a check, which finds 3 spent coins, it must own 57 coins. CONTROL=1 keeps the content.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
has_owned_count() { owned_count=$(call_api /v1/balance | jq .owned); [ "$owned_count" = "$1" ]; }
# revert_files writes only the files that differ from the snapshot, so the others also keep their ctime.
revert_files() {
	local path
	while read -r path; do [ -e "snapshot/$path" ] || rm "merchant/$path" || return; done < <(find merchant -type f -printf '%P\n')
	while read -r path; do
		cmp -s "snapshot/$path" "merchant/$path" || cp --preserve=mode,timestamps "snapshot/$path" "merchant/$path" || return
	done < <(find snapshot -type f -printf '%P\n')
}
create_wallets bank merchant shop; mint_coins bank 60
send_payment bank 10 first-income.txt; run_setup wallet receive first-income.txt --dir merchant
cp -a merchant snapshot
send_payment merchant 3 purchase.txt; run_setup wallet receive purchase.txt --dir shop
send_payment bank 50 second-income.txt; run_setup wallet receive second-income.txt --dir merchant
if ! is_control; then
	database_inode=$(stat -c %i merchant/wallet.db)
	revert_files && diff -r snapshot merchant || abort_case "the wallet's files differ from the snapshot"
	[ "$(stat -c %i merchant/wallet.db)" = "$database_inode" ] || abort_case "the inode of wallet.db has changed"
fi

start_daemon merchant
echo "check answers $(call_api /v1/check -d '{}' -o check.json -w '%{http_code}'): $(head -c 200 check.json)"
wait_until 60 has_owned_count 57 || fail "the wallet reports $owned_count owned coins 60 s after a check, expected 57: $(call_api /v1/balance)"
echo "PASS: the wallet reports 57 owned coins"
