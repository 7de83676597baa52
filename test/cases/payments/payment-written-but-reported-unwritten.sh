#!/usr/bin/env bash
# borgbackup/borg#1290: the output directory cannot be synced. Here it is a drop directory of mode 1733, which the payer may write but not read.
# Expected: the command's report agrees with the directory: it succeeds, or it leaves no claimable payment there.
# CONTROL=1 gives the directory mode 1777. The script needs root, to run the payer as user 65534.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee; mint_coins payer 10
chmod 755 .; install -m 755 "$lodestone" payer-binary; chown -R 65534:65534 payer || { echo "ERROR: the script needs root"; exit 2; }
if [ "${CONTROL:-}" = 1 ]; then mkdir -m 1777 drop; else mkdir -m 1733 drop; fi
setpriv --reuid 65534 --regid 65534 --clear-groups ./payer-binary wallet send 3 --dir payer --yes --out drop/payment.txt >send.log 2>&1; send_status=$?
"$lodestone" wallet receive drop/payment.txt --dir payee --require 3 >receive.log 2>&1; receive_status=$?
[ $send_status = 0 ] && [ $receive_status != 0 ] && fail "send succeeded, but receive exits with $receive_status: $(cat receive.log)"
[ $receive_status = 0 ] && grep -Eq 'was not written|nothing was sent' send.log && fail "the payee received 3 coins from the file, although send exited with $send_status: $(cat send.log)"
echo "PASS: send exited with $send_status and receive with $receive_status"
