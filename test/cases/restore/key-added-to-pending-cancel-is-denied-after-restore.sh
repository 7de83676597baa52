#!/usr/bin/env bash
# docs/wallet.md: "Credit a `receive` or `cancel` once for each key. A restored or copied wallet reports the payment as `saved`
# under the same key". A cancel without a key is pending while no server runs, and its repeat adds one, as
# wallet.MaxIdempotencyKeySize allows. A restored wallet must report it as saved too. CONTROL=1 passes the key to the first attempt.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 3
run_setup wallet send 3 --dir payer --out payment --yes --json; payment_id=$(jq -r .id setup.log)
run_setup wallet backup payer.backup --dir payer
first_flags=(); is_control && first_flags=(--idempotency-key cancel-1)
run_setup fleet down --dir fleet
"$lodestone" wallet cancel --payment "$payment_id" --dir payer --yes --timeout 1s "${first_flags[@]}" >pending.log 2>&1
[ $? = 3 ] || abort_case "the cancel is not pending while the fleet is down: $(cat pending.log)"
run_setup fleet up --dir fleet
run_setup wallet cancel --payment "$payment_id" --idempotency-key cancel-1 --dir payer --yes --timeout 60s
rm -r payer; run_setup wallet restore payer.backup --dir restored
"$lodestone" wallet cancel --payment "$payment_id" --idempotency-key cancel-1 --dir restored --yes --json >result.json 2>/dev/null; exit_code=$?
[ $exit_code = 0 ] || fail "key cancel-1 first saved 3 coins, and after the restore exits $exit_code with $(jq -c '{saved, already_received}' result.json)"
echo "PASS: the restored wallet reports the cancel as saved under its key"
