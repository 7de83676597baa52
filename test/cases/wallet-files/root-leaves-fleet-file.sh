#!/usr/bin/env bash
# Root runs one command on a service user's wallet that has missed two successions.
# Expected: every file of the wallet directory belongs to its owner afterwards, who can still open the wallet.
# CONTROL=1 makes one succession. The script needs root, and a file system that reuses inode numbers, such as ext4.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets payer; mint_coins payer 5
chmod 755 .; install -m 755 "$lodestone" owner-binary; chown -R 65534:65534 payer || { echo "ERROR: the script needs root"; exit 2; }
has_sequence() { "$lodestone" fleet status --dir fleet --json 2>/dev/null | jq -e "all(.servers[]; .fleet_sequence == $1)" >/dev/null; }
# replace_mint_key SEQUENCE enacts that succession, and waits until all servers have it.
replace_mint_key() {
	run_setup fleet mint-key "mint-$1"
	run_setup fleet propose --fleet fleet/fleet.toml --mint-public "mint-$1/mint-public.toml" --output "proposal-$1.toml"
	local fingerprint=$(sed -n 's/^Fingerprint: //p' setup.log) server
	for server in $(seq 0 18); do
		sign_as_operator "$server" "$fingerprint" "proposal-$1.toml" "signature-$1-$server.toml"
	done
	run_setup fleet amend --fleet fleet/fleet.toml --output "successor-$1.toml" signature-"$1"-*.toml
	cp "successor-$1.toml" fleet/next.toml; mv fleet/next.toml fleet/fleet.toml
	wait_until 30 has_sequence "$1" || { echo "ERROR: the servers did not adopt succession $1"; exit 2; }
}
replace_mint_key 1; [ "${CONTROL:-}" = 1 ] || replace_mint_key 2
# Whether an inode number is reused depends on the free ones, so the script tries several copies of the wallet.
for attempt in 1 2 3 4 5; do
	cp -a payer "payer-$attempt"; confirm_move "payer-$attempt"; run_setup wallet check --dir "payer-$attempt"
	grep -q '^sequence' "payer-$attempt/fleet.toml" || { echo "ERROR: the wallet stored no succession"; exit 2; }
	setpriv --reuid 65534 --regid 65534 --clear-groups ./owner-binary wallet balance --dir "payer-$attempt" >balance.log 2>&1 ||
		fail "after root's check (copy $attempt), fleet.toml has owner and mode $(stat -c '%U %a' "payer-$attempt/fleet.toml"), and the wallet's owner gets: $(cat balance.log)"
done
echo "PASS: the owner opens the wallet after root's check"
