#!/usr/bin/env bash
# etcd-io/etcd#859, etcd-io/etcd#3754: the first of two name servers in resolv.conf is down, so each lookup takes 5 s. Payments still work.
# Expected: `fleet status` reports the 25 serving servers, or names the slow lookup, and `server restore` does not count them as rolled back.
# CONTROL=1 lists the working name server first. The script runs in private mount and network namespaces.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount --net bash "$0"
export GOMAXPROCS=2
ip link set lo up || { echo "ERROR: cannot configure the network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"; . "$support_directory/dns.bash"
run_setup fleet up --dir fleet
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment.txt
run_setup server snapshot --dir fleet/server-07 snapshot
if is_control; then printf 'nameserver 127.0.0.%d\n' 53 54; else printf 'nameserver 127.0.0.%d\n' 54 53; fi >resolv.conf
run_setup wallet receive payment.txt --dir payee --timeout 30s
"$lodestone" fleet status --dir fleet >status.log 2>&1; status_code=$?
stop_servers 7
"$lodestone" server restore --dir fleet/server-07 snapshot --yes >restore.log 2>&1; restore_code=$?
failures=()
[ $status_code != 3 ] || grep -Eqi 'lookup|DNS|resolv' status.log || failures+=("fleet status exits 3: $(tail -n 1 status.log);")
[ $restore_code = 0 ] || grep -Eqi 'lookup|DNS|resolv' restore.log || failures+=("server restore exits $restore_code: $(cut -c 1-90 restore.log)")
[ ${#failures[@]} = 0 ] || fail "a payment succeeds, but ${failures[*]}"
echo "PASS: fleet status exits $status_code and server restore $restore_code"
