#!/usr/bin/env bash
# Package wallet: "A method that asks the servers ends at its context's deadline".
# During an outage, a Mint with a deadline of 1 s must return within 5 s although other calls of Mint are waiting. CONTROL=1 omits those.
support_directory=$(realpath "$(dirname "$0")/../support")
program=$(mktemp) && go build -o "$program" "$support_directory/concurrent_mints.go" || { echo "ERROR: go build failed"; exit 2; }
. "$support_directory/common.bash"
mv "$program" minter
create_wallets issuer
for server in $(seq 0 12); do run_setup fleet down --dir fleet --server "$server"; done
elapsed_ms=$(./minter issuer fleet/mint-key.toml "$([ "${CONTROL:-0}" = 1 ] && echo single || echo concurrent)") || { echo "ERROR: the minter failed"; exit 2; }
[ "$elapsed_ms" -lt 5000 ] || fail "Mint with a deadline of 1 s returned after $elapsed_ms ms"
echo "PASS: Mint with a deadline of 1 s returned after $elapsed_ms ms"
