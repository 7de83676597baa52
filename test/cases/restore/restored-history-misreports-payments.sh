#!/usr/bin/env bash
# Two payments are open in a backup. One is then cancelled and its coins are rotated; the wallet itself receives the other.
# The restored history must agree with the original: the first was taken back, and the second was claimed.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 10
run_setup wallet send --coins 0-2 --dir payer --out cancelled --yes --idempotency-key cancelled
run_setup wallet send --coins 3-5 --dir payer --out own --yes --idempotency-key own
is_control || run_setup wallet backup payer.backup --dir payer
run_setup wallet cancel cancelled --dir payer --yes; run_setup wallet rotate --coins 0-2 --dir payer
run_setup wallet receive own --dir payer; sleep 1
is_control && run_setup wallet backup payer.backup --dir payer
run_setup wallet restore payer.backup --dir restored
# get_outcome WALLET_DIRECTORY IDEMPOTENCY_KEY
get_outcome() { "$lodestone" wallet history --dir "$1" --idempotency-key "$2" --json | jq -c '(.operations[0] // .) | {saved, taken}'; }
"$lodestone" wallet history --dir restored; failures=
for key in cancelled own; do
	expected=$(get_outcome payer $key) actual=$(get_outcome restored $key)
	[ "$actual" = "$expected" ] || failures+="payment '$key' has $actual, expected $expected; "
done
[ -z "$failures" ] || fail "${failures%; }"
echo "PASS: the restored history agrees with the original"
