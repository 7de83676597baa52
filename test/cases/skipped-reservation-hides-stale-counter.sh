#!/usr/bin/env bash
# Partitions leave two mints of 3 coins pending with 8 votes. The first wallet returns to a copy from before its mint, and the counter to a copy
# from between the mints. That wallet then mints 10 coins, once. Expected: the votes at next_id refuse it, and the key signs no second owner.
# CONTROL=1 keeps the current counter. Needs root and nft.
case_directory=$(realpath "$(dirname "$0")"); . "$case_directory/common.bash"; . "$case_directory/daemon.bash"; . "$case_directory/faults.bash"
create_wallets first second; mint_coins second 5; cp -a first first-copy; confirm_move first-copy
counter=fleet/mint-key.toml.counter
ports=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | tail -n +9 | paste -sd,)
has_reserved() { ! cmp -s previous.counter $counter; }
# leave_pending_mint WALLET_DIRECTORY. The slow syncs let the partition start between the reservation and the ballots.
leave_pending_mint() {
	cp $counter previous.counter
	strace -f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=400ms \
		"$lodestone" mint 3 --dir "$1" --key fleet/mint-key.toml --yes --timeout 4s >/dev/null 2>&1 & local mint_pid=$!
	wait_until 20 has_reserved || abort_case "the mint reserved no ID"
	nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input th dport { $ports } drop" || abort_case "nft refuses the rules"
	wait $mint_pid; local exit_code=$?; nft delete table ip outage
	[ $exit_code = 3 ] || abort_case "the mint exits $exit_code, expected 3"
}
leave_pending_mint first; leave_pending_mint second
for id in 5 8; do get_coin_state 0 $id | grep -q vote_tag || abort_case "server 0 has no vote for coin $id"; done
is_control || cp previous.counter $counter
"$lodestone" mint 10 --dir first-copy --key fleet/mint-key.toml --yes; mint_code=$?
"$lodestone" wallet resume --dir second || fail "the mint exits $mint_code and signed a second owner for coins 8-10, which had 8 votes; their wallet's resume exits $?"
echo "PASS: the second mint keeps its IDs"
