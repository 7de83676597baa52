#!/bin/bash
# A receive saves its coins and dies of SIGPIPE before it releases its temporary key. The wallet is then backed up and restored.
# No transfer is pending, so one of the two wallets may report `saved`. CONTROL=1 lets the first receive finish.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer shop
mint_coins payer 5
send_payment payer 5 payment.txt
saved_count=0
receive_payment() {
	"$lodestone" wallet receive payment.txt --dir "$1" --json >result.json 2>/dev/null; echo "$1: exit $? $(jq -c 'del(.coins)' result.json)"
	saved_count=$((saved_count + $(jq .saved result.json)))
}
if is_control; then receive_payment shop; else run_with_closed_stdout "$lodestone" wallet receive payment.txt --dir shop 2>/dev/null; echo "interrupted receive: exit $?"; fi
run_setup wallet balance --dir shop --json
[ "$(jq -c '[.owned, .incoming]' setup.log)" = '[5,0]' ] || abort_case "the transfer is not finished: $(cat setup.log)"
run_setup wallet resume --dir shop
run_setup wallet backup shop.backup --dir shop
receive_payment shop
for name in restored-1 restored-2; do run_setup wallet restore shop.backup --dir "$name"; receive_payment "$name"; done
[ $saved_count = 5 ] || fail "one payment of 5 coins was reported as $saved_count saved coins"
echo "PASS: 5 coins were reported as saved once"
