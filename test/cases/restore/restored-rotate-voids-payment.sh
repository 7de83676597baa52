#!/usr/bin/env bash
# A wallet pays 3 coins after its backup, with all servers reachable, and is restored before the payee claims them.
# rotate leaves sent coins alone, so the payment must stay claimable. The control takes the backup after the send.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer payee; mint_coins payer 10
is_control || run_setup wallet backup payer.backup --dir payer
send_payment payer 3 payment
is_control && run_setup wallet backup payer.backup --dir payer
rm -r payer; run_setup wallet restore payer.backup --dir payer
"$lodestone" wallet rotate --dir payer
is_control || run_setup wallet cancel --all --yes --dir payer
"$lodestone" wallet receive payment --dir payee || fail "rotate in the restored wallet took back the payment; receive exits $?"
"$lodestone" wallet rotate --restored --yes --dir payer
send_payment payer 7 rest; run_setup wallet receive rest --dir payee --require 7
echo "PASS: the payment was claimed, and the other coins are spendable"
