#!/usr/bin/env bash
# A send without a key dies after it has written its payment file, which the payee then claims. The same command line
# is later used for another payee. It must fail or write a claimable payment, and must not exit 0 with the claimed one.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer first-payee second-payee; mint_coins payer 10
send_command=("$lodestone" wallet send 3 --dir payer --out payment --yes)
if is_control; then "${send_command[@]}"; else run_with_closed_stdout "${send_command[@]}"; fi
run_setup wallet receive payment --dir first-payee; rm payment
"$lodestone" wallet check --dir payer | tail -n 2
"${send_command[@]}" || { echo "PASS: the command refuses to deliver the claimed payment"; exit 0; }
"$lodestone" wallet receive payment --dir second-payee || fail "send exits 0 with a payment that the wallet has already seen claimed"
echo "PASS: the second payee was paid"
