#!/usr/bin/env bash
# docs/amounts.md: if a gap hides who spent a refund, the repeat answers `outcome_unknown`. A wallet is backed up, cancels a refund,
# spends its coins, and is restored. ReceiveAmount must not offer that refund as valid. With CONTROL=1 it does not spend them.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$support_directory/mobile_hides_uncertain_refund.go\"}}" >overlay.json
go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || abort_case "the client does not build"
create_wallets payer phone; mint_coins payer 5; send_payment payer 5 payment
run_setup wallet cancel --coins 0 --yes --dir payer
"$lodestone" wallet receive payment --amount 3 --idempotency-key order-1 --dir phone --out refund >/dev/null 2>&1
test -s refund || abort_case "the receive has paid no refund"
run_setup wallet backup phone.backup --dir phone
run_setup wallet cancel refund --yes --dir phone
is_control || { send_payment phone 4 second; run_setup wallet receive second --dir payer; }
run_setup wallet restore phone.backup --dir restored
"$lodestone" wallet receive payment --amount 3 --idempotency-key order-1 --dir restored >/dev/null; echo "The command line exits $?."
./client
