#!/usr/bin/env bash
# A directory of user 65534 has another wallet's database without its key file, and a fleet.toml that only root may read. The user restores there.
# Expected: the restore succeeds, or it fails and wallet.db keeps its name. CONTROL=1 makes fleet.toml readable. The script needs root.
support_directory=$(realpath "$(dirname "$0")/../support")
[ "$(id -u)" = 0 ] || { echo "ERROR: the user ID is $(id -u), expected 0"; exit 2; }
. "$support_directory/common.bash"
create_wallets original other; mint_coins other 2; run_setup wallet backup backup --dir original
chmod 755 .; cp "$lodestone" lodestone; rm other/wallet.key; chown -R 65534:65534 other backup
[ "${CONTROL:-0}" = 1 ] || chown 0:0 other/fleet.toml
setpriv --reuid 65534 --regid 65534 --clear-groups ./lodestone wallet restore backup --dir other >restore.log 2>&1; exit_code=$?
[ $exit_code = 0 ] || [ -e other/wallet.db ] || fail "restore exits $exit_code ($(tail -n 1 restore.log)), and leaves $(ls other | xargs)"
echo "PASS: restore exits $exit_code, and the directory has wallet.db"
