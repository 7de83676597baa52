#!/usr/bin/env bash
# docs/cli.md, Killed commands: the same command line finishes the killed command, and reports its result.
# A payee has claimed 10 of the payer's 5,000 sent coins, so `cancel --all` must report taken=10 and exit 4.
# CONTROL=1 omits the killed run.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
get_count() { grep -o "\"$1\":[0-9]*" | head -n 1 | cut -d: -f2; }
count_coins() { "$lodestone" wallet balance --dir "$1" --json | get_count "$2"; }
create_wallets payee
for delay in 0.5 0.3 0.8 0.2 1.2 0.15 2 3; do
	payer=payer$delay; create_wallets "$payer"; mint_coins "$payer" 5000
	# A send by count selects the newest coins, so the claimed payment has the lowest IDs.
	send_payment "$payer" 4990 "unclaimed$delay"; send_payment "$payer" 10 "claimed$delay"
	run_setup wallet receive "claimed$delay" --dir payee
	if [ "${CONTROL:-0}" != 1 ]; then
		"$lodestone" wallet cancel --all --yes --json --dir "$payer" --timeout 60s >first.json 2>/dev/null & cancel_pid=$!
		sleep "$delay"; kill -9 $cancel_pid 2>/dev/null; wait $cancel_pid 2>/dev/null
		# The kill must precede the output, and follow the outcome of the claimed coins.
		taken_count=$("$lodestone" wallet history --dir "$payer" --limit 0 --json | grep -o '"kind":"cancel"[^}]*' | get_count taken)
		[ ! -s first.json ] && [ "${taken_count:-0}" = 10 ] || continue
	fi
	"$lodestone" wallet cancel --all --yes --json --dir "$payer" --timeout 60s >result.json 2>/dev/null; exit_code=$?
	cut -c -140 result.json
	[ $exit_code = 4 ] && [ "$(get_count taken <result.json)" = 10 ] ||
		fail "cancel --all exits $exit_code with saved=$(get_count saved <result.json) and taken=$(get_count taken <result.json), expected exit code 4 with taken=10; the payer owns $(count_coins "$payer" owned) of 5000 coins"
	echo "PASS: cancel --all reports the 10 claimed coins"; exit 0
done
echo "ERROR: no kill interrupted the cancel"; exit 2
