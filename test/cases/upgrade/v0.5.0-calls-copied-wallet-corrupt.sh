#!/usr/bin/env bash
# No false damage. A send is killed before its output, the directory is copied, and this release opens the copy. Release v0.5.0, which
# opens any other wallet of this release, must open it or name the format, and not call it corrupt. CONTROL=1 lets the send finish.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
release_binary=$(build_release v0.5.0) || { echo "ERROR: an earlier release does not build"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 10
if is_control; then send_payment payer 2 payment; else run_with_closed_stdout "$lodestone" wallet send 2 --dir payer --yes; fi
cp -a payer moved; run_setup wallet gap --dir moved
"$release_binary" wallet history --dir moved >history.log 2>&1
! grep -q corrupt history.log || fail "v0.5.0 calls an intact wallet damaged: $(cut -c 1-150 history.log)"
echo "PASS: v0.5.0 reports no damage"
