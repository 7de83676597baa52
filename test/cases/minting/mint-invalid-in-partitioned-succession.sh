#!/usr/bin/env bash
# A succession of the mint key is enacted while servers 0 to 10 cannot reach the other 14. The issuer's wallet reaches all 25, and mints with the new key.
# Expected: the mint stays pending or is saved, and is saved after the partition. CONTROL=1 leaves out the partition.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
create_wallets issuer; run_setup fleet mint-key new-mint; write_proposal work --mint-public new-mint/mint-public.toml
# Each side runs with its own group ID, by which nftables drops its packets to the other side.
for index in $(seq 0 24); do
	stop_server "$index"
	GOMAXPROCS=2 setpriv --regid $((2000 + (index > 10))) --clear-groups "$lodestone" server run --dir "$(get_server_directory "$index")" >>"server-$index.log" 2>&1 & server_pids[index]=$!
done
wait_for_servers $(seq 0 24)
[ "${CONTROL:-0}" = 1 ] || nft -f - <<END || { echo "ERROR: nft failed"; exit 2; }
table ip partition { chain output { type filter hook output priority 0
	meta skgid 2000 ip daddr 127.0.1.12-127.0.1.25 drop
	meta skgid 2001 ip daddr 127.0.1.1-127.0.1.11 drop
}
}
END
sleep 6
enact_proposal work $(seq 0 18)
wait_until 20 has_sequence 10 1 || { echo "ERROR: server 10 has not adopted the succession"; exit 2; }
sleep 1
"$lodestone" mint 5 --dir issuer --key new-mint/mint-key.toml --yes --idempotency-key batch-1 --timeout 5s; first_exit_code=$?
[ "${CONTROL:-0}" = 1 ] || has_sequence 11 0 || { echo "ERROR: the succession has crossed the partition"; exit 2; }
nft delete table ip partition 2>/dev/null
for index in $(seq 0 24); do wait_until 30 has_sequence "$index" 1 || { echo "ERROR: server $index has not adopted the succession"; exit 2; }; done
"$lodestone" mint 5 --dir issuer --key new-mint/mint-key.toml --yes --idempotency-key batch-1 --timeout 40s ||
	fail "a mint with the current key exits $first_exit_code in the partition, and its repeat $? after it"
echo "PASS: the mint is saved"
