#!/usr/bin/env bash
# An idempotency key makes one change. A keyed `cancel --all` finishes, a later payment is sent, and one bit of the cancel flips.
# In the salvaged wallet, a repeat of the cancel must not void that payment. CONTROL=1 damages nothing.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10; send_payment payer 2 earlier
run_setup wallet cancel --all --yes --dir payer --idempotency-key cancel-1 --json; operation_id=$(jq .id setup.log)
send_payment payer 3 later
is_control || python3 "$support_directory/damage_operation_row.py" payer/wallet.db "$operation_id" || abort_case "wallet.db has no row $operation_id"
run_setup wallet backup payer.backup --skip-damaged --dir payer
run_setup wallet restore payer.backup --dir restored
"$lodestone" wallet cancel --all --yes --dir restored --idempotency-key cancel-1
"$lodestone" wallet receive later --dir shop || fail "the repeat of a cancel has voided a later payment, whose receive exits $?"
echo "PASS: the later payment stays valid"
