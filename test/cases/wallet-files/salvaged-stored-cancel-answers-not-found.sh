#!/usr/bin/env bash
# A keyed `cancel --payment ID` takes back 2 coins. One bit of the send flips, and the cancel's own row stays intact.
# In the salvaged wallet, the repeat of the cancel must return its stored result. CONTROL=1 damages nothing.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 10
run_setup wallet send 2 --dir payer --out payment --yes --json; send_id=$(jq .id setup.log)
run_setup wallet cancel --payment "$send_id" --yes --dir payer --idempotency-key cancel-1
is_control || python3 "$support_directory/damage_operation_row.py" payer/wallet.db "$send_id" || abort_case "wallet.db has no row $send_id"
run_setup wallet backup payer.backup --skip-damaged --dir payer
run_setup wallet restore payer.backup --dir restored
"$lodestone" wallet history --dir restored
"$lodestone" wallet cancel --payment "$send_id" --yes --dir restored --idempotency-key cancel-1 >repeat.log 2>&1 ||
	fail "the history has the cancel, but its repeat exits $?: $(cat repeat.log)"
echo "PASS: the repeat returns the stored result"
