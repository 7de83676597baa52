#!/usr/bin/env bash
# A container has the published fleet file as a single-file mount at DIR/fleet.toml, the only path that
# `wallet serve` follows. Expected: `init` and `restore` keep that file, which already has the content that they would write.
# CONTROL=1 copies the file instead. The script runs in a private mount namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0"
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets old; mint_coins old 5; run_setup wallet backup old.backup --dir old
failures=()
for arguments in init "restore old.backup"; do
	mkdir -m 700 volume; cp fleet/fleet.toml volume/fleet.toml
	is_control || mount --bind -o ro fleet/fleet.toml volume/fleet.toml || abort_case "cannot mount the fleet file"
	"$lodestone" wallet $arguments --dir volume --fleet volume/fleet.toml >command.log 2>&1 || failures+=("$(cat command.log);")
	is_control || umount volume/fleet.toml; rm -r volume
done
[ ${#failures[@]} = 0 ] || fail "${failures[*]}"
echo "PASS: init and restore succeed"
