#!/usr/bin/env bash
# The wallet's file system is read-only, as after a disk error or in a mounted snapshot.
# Expected: `balance`, `history` and `backup` to another disk work, and the error of `send` says to copy the directory.
# CONTROL=1 mounts it writable. The script runs in a private mount namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0"
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 5
mkdir mounted; mount --bind -o "$(is_control && echo rw || echo ro)" payer mounted || abort_case "cannot mount the wallet"
failures=()
for arguments in balance history "backup payer.backup" "backup seed.backup --seed-only"; do
	"$lodestone" wallet $arguments --dir mounted >command.log 2>&1 || failures+=("'$arguments'")
done
is_control || { "$lodestone" wallet send 1 --dir mounted --yes 2>&1 | grep -q 'copy the directory'; } || failures+=("the advice of 'send'")
umount mounted
[ ${#failures[@]} = 0 ] || fail "${failures[*]} fail: $(cat command.log)"
owned_count=$("$lodestone" wallet restore payer.backup --dir restored --json | jq .balance.owned)
[ "$owned_count" = 5 ] || fail "the backup restores ${owned_count:-no} coins, expected 5"
echo "PASS: the wallet can be read and backed up"
