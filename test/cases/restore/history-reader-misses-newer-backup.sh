#!/usr/bin/env bash
# A reader that asks for the operations after its last ID misses none.
# An older backup is restored first, and then a newer one. The reader must get the newer backup's receive, if it resumes where an error tells it to.
# CONTROL=1 restores only the newer backup.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
cursor=0
# follow_history DIRECTORY appends the operations after cursor to seen.jsonl. It fails if the wallet refuses the cursor.
follow_history() {
	"$lodestone" wallet history --dir "$1" --after "$cursor" --limit 0 --json >page.json || return 1
	jq -c '.operations[]' page.json >>seen.jsonl
	cursor=$(jq --argjson cursor "$cursor" '.operations[-1].id // $cursor' page.json)
}
create_wallets payer shop; mint_coins payer 5
send_payment payer 2 first; send_payment payer 3 second
run_setup wallet receive first --dir shop --idempotency-key order-1
run_setup wallet backup older.backup --dir shop
follow_history shop || { echo "ERROR: wallet history failed"; exit 2; }
run_setup wallet receive second --dir shop --idempotency-key order-2
run_setup wallet backup newer.backup --dir shop
if [ "${CONTROL:-0}" != 1 ]; then
	run_setup wallet restore older.backup --dir shop-older
	follow_history shop-older || { echo "ERROR: wallet history failed after the first restore"; exit 2; }
fi
run_setup wallet restore newer.backup --dir shop-newer
run_setup wallet history --dir shop-newer --idempotency-key order-2
if ! follow_history shop-newer; then
	cursor=$(jq -e .cursor.resume_after page.json) || fail "the error names no cursor to resume from"
	follow_history shop-newer || fail "the wallet refuses the cursor $cursor that it has named"
fi
grep -q '"order-2"' seen.jsonl || fail "the history has the receive order-2, but the reader with --after $cursor never got it; it got: $(jq -r .kind seen.jsonl | xargs)"
echo "PASS: the reader got the receive order-2"
