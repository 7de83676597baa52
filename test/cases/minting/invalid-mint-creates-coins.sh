#!/usr/bin/env bash
# A succession of the mint key is enacted while servers 0 to 10 cannot reach the other 14. The issuer mints with the new key, and the partition ends.
# The network delivers the wallet's datagrams to servers 17 to 24 a second time, 8 s late, which makes 19 votes.
# Expected: a coin that the mint calls invalid does not come to exist. CONTROL=1 leaves out the partition.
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
for host_number in $(seq 18 25); do python3 - $host_number <<'END' &
import select, socket, sys, threading
listener, target, wallets = socket.socket(type=socket.SOCK_DGRAM), (f"127.0.1.{sys.argv[1]}", 7400), {}
listener.bind((f"127.0.3.{sys.argv[1]}", 7400))
while True:
    for source in select.select([listener, *wallets], [], [])[0]:
        datagram, address = source.recvfrom(2048)
        if source is not listener:
            listener.sendto(datagram, wallets[source])
            continue
        upstream = next((key for key in wallets if wallets[key] == address), None) or socket.socket(type=socket.SOCK_DGRAM)
        wallets[upstream] = address
        upstream.sendto(datagram, target)
        threading.Timer(8, upstream.sendto, (datagram, target)).start()
END
done
sed -E "s/^address = '127.0.1.(1[89]|2[0-5]):/address = '127.0.3.\1:/" fleet/fleet.toml >issuer/fleet.toml; sleep 1
"$lodestone" mint 5 --dir issuer --key new-mint/mint-key.toml --yes --idempotency-key batch-1; mint_exit_code=$?
[ "${CONTROL:-0}" = 1 ] || has_sequence 11 0 || { echo "ERROR: the succession has crossed the partition"; exit 2; }
nft delete table ip partition 2>/dev/null
sleep 12
has_no_vote() { [ "$(fetch_route 0 '/coin.json?id=0' | jq '.vote_tag == null')" = true ]; }
wait_until 60 has_no_vote || fail "the servers have neither completed nor dropped the mint's votes in 60 s"
"$lodestone" mint 5 --dir issuer --key new-mint/mint-key.toml --yes --idempotency-key batch-1
"$lodestone" wallet resume --dir issuer; "$lodestone" wallet check --dir issuer | tail -n 1
owned_count=$("$lodestone" wallet balance --dir issuer --json | jq .owned) fleet_count=$(fetch_route 0 /metrics | sed -n 's/^lodestone_coins //p')
run_setup wallet restore issuer/wallet.key --fleet fleet/fleet.toml --dir restored; head -n 1 setup.log
[ "$owned_count" = "$fleet_count" ] || fail "mint exits $mint_exit_code, and its wallet has $owned_count coins, but the fleet has $fleet_count"
echo "PASS: the wallet has all $fleet_count coins of the fleet"
