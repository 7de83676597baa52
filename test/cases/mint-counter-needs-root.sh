#!/usr/bin/env bash
# A user's mint key is in a directory of root. First its counter and lock are root's, as 23ae138 left them, and then the lock is deleted.
# Expected: the user can mint. Each refusal must name a remedy that works. CONTROL=1 leaves both files to the user.
. "$(dirname "$0")/common.bash"; . "$(dirname "$0")/faults.bash"; chmod 755 .; cp "$lodestone" lodestone
mint_as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups ./lodestone mint 1 --dir issuer --key keys/mint-key.toml --yes; }
mint_as_root() { run_setup mint 1 --dir issuer --key keys/mint-key.toml --yes; }
create_wallets issuer; mkdir -m 755 keys; cp fleet/mint-key.toml keys/
chown -R 65534:65534 issuer keys/mint-key.toml; mint_as_root
counter=keys/mint-key.toml.counter refusal_count=0
for trigger in "chown 0:0 $counter $counter.lock" "rm $counter.lock"; do
	is_control || $trigger || abort_case "$trigger failed"
	mint_as_user 2>error.txt && continue
	grep -q 'nothing was minted.*one mint by root' error.txt || abort_case "no remedy after $trigger: $(cat error.txt)"
	mint_as_root; mint_as_user || abort_case "the remedy failed after $trigger"
	refusal_count=$((refusal_count + 1))
done
[ $refusal_count = 0 ] || fail "the key's owner needed a mint by root in $refusal_count of 2 states"
echo "PASS: the key's owner can mint"
