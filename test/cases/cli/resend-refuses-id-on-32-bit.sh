#!/usr/bin/env bash
# The wallet is built with `go install` on a 32-bit system, such as an older Raspberry Pi.
# Expected: `resend` accepts the ID that `send` printed. CONTROL=1 builds for amd64. Run it from the project's root on amd64.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"
architecture=386; [ "${CONTROL:-}" = 1 ] && architecture=amd64
GOARCH=$architecture CGO_ENABLED=0 go build -C "$project_directory" -o "$directory/wallet" ./cmd/lodestone || { echo "ERROR: no build for $architecture"; exit 2; }
create_wallets payer; mint_coins payer 3
payment_id=$(./wallet wallet send 3 --dir payer --yes --json | jq -e .id) || { echo "ERROR: send fails on $architecture"; exit 2; }
./wallet wallet resend "$payment_id" --dir payer --out payment.txt >resend.log 2>&1 || fail "resend exits $? on $architecture: $(cat resend.log)"
echo "PASS: resend accepts ID $payment_id on $architecture"
