#!/usr/bin/env bash
# A partition leaves a mint pending with votes on 8 servers. The mint counter then returns to a copy from before it, and another wallet mints,
# and repeats that as the error advises. Expected: the key signs no second owner for those IDs. CONTROL=1 keeps the current counter. Needs root and nft.
case_directory=$(realpath "$(dirname "$0")"); . "$case_directory/common.bash"; . "$case_directory/daemon.bash"; . "$case_directory/faults.bash"
create_wallets first second; mint_coins first 5
counter=fleet/mint-key.toml.counter; cp $counter old.counter
ports=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | tail -n +9 | paste -sd,)
# The slow syncs let the partition start between the reservation and the ballots.
strace -f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=500ms \
	"$lodestone" mint 3 --dir first --key fleet/mint-key.toml --yes --timeout 6s & mint_pid=$!
has_reserved() { ! cmp -s old.counter $counter; }
wait_until 20 has_reserved || abort_case "the mint reserved no ID"
nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input th dport { $ports } drop" || abort_case "nft refuses the rules"
wait $mint_pid; exit_code=$?; nft delete table ip outage
[ $exit_code = 3 ] && get_coin_state 0 5 | grep -q vote_tag || abort_case "the mint exits $exit_code, expected 3 and a vote on server 0"
is_control || cp old.counter $counter
for _ in {1..5}; do "$lodestone" mint 3 --dir second --key fleet/mint-key.toml --yes; [ $? = 3 ] || break; sleep 3; done
"$lodestone" wallet resume --dir first || fail "the key signed a second owner for coins 5-7; the first mint's resume exits $?"
echo "PASS: the first mint keeps its IDs"
