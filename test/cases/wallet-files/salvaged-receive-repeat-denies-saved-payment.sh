#!/usr/bin/env bash
# docs/backup.md: the repeat of a destroyed receive "is answered as after a restore, so a payment is `saved` under that key".
# docs/http-api.md: `no_change` means "No coin was taken, and the key is unused". A shop receives 5.00 for a price of 3.00, pays the
# change, and spends the coin. One bit of that receive flips. In the salvaged wallet the repeat must not say that no coin was taken.
# CONTROL=1 damages nothing.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"; . "$support_directory/currency.bash"
replace_with_currency_fleet
mint_value() { run_setup mint "$2" --denomination "$2" --dir "$1" --key fleet/mint-key.toml --yes; }
# receive_order WALLET_DIRECTORY
receive_order() { "$lodestone" wallet receive payment --amount 3.00 --idempotency-key order-1 --dir "$1" --json >result.json 2>error.json; }
create_wallets payer shop; mint_value payer 5.00; mint_value shop 2.00; send_payment payer 5.00 payment
receive_order shop || abort_case "the first receive failed: $(cat error.json)"
operation_id=$(jq .id result.json)
send_payment shop 5.00 supply; run_setup wallet receive supply --dir payer; run_setup wallet check --dir shop
is_control || python3 "$support_directory/damage_operation_row.py" shop/wallet.db "$operation_id" || abort_case "wallet.db has no row $operation_id"
run_setup wallet backup shop.backup --skip-damaged --dir shop
run_setup wallet restore shop.backup --dir restored
close_gap restored
receive_order restored; exit_code=$?
[[ $exit_code =~ ^(0|15)$ ]] || fail "the repeat of a receive that saved its payment exits $exit_code, expected 0 or 15: $(jq -r .error error.json)"
echo "PASS: the repeat exits $exit_code"
