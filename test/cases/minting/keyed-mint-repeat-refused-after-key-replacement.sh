#!/usr/bin/env bash
# A mint with an idempotency key saves 5 coins. The mint key is then replaced, and the same command line is repeated.
# Expected: the first result, as docs/cli.md promises for every repeat. CONTROL=1 leaves out the replacement.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
mint_with_key() { "$lodestone" mint 5 --dir issuer --key fleet/mint-key.toml --yes --idempotency-key batch-1 --json; }
create_wallets issuer
mint_with_key || { echo "ERROR: the first mint failed"; exit 2; }
if [ "${CONTROL:-0}" != 1 ]; then
	run_setup fleet mint-key new-mint
	write_proposal work --mint-public new-mint/mint-public.toml; enact_proposal work $(seq 0 18)
	for index in $(seq 0 24); do wait_until 20 has_sequence "$index" 1 || { echo "ERROR: server $index has not adopted the succession"; exit 2; }; done
	run_setup wallet check --dir issuer
fi
mint_with_key || fail "the repeat of a saved mint with its idempotency key exits $? without a result, expected 0 and the first result"
echo "PASS: the repeat gives the first result"
