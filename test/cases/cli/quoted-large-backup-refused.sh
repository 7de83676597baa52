#!/bin/bash
# Restores a backup of two lines from a mail reply that repeats it with quoting, and from text that was joined and wrapped again.
# CONTROL=1 does the same to a backup of one line.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
. "$support_directory/large_history.bash"
create_wallets payer
mint_coins payer 5000
is_control || { start_daemon payer; grow_history 5000; stop_daemon; }
run_setup wallet backup payer.backup --dir payer
line_count=$(wc -l <payer.backup)
is_control || [ "$line_count" -ge 2 ] || abort_case "the backup has $line_count line, expected at least 2"
{ cat payer.backup; echo 'On Monday, Ann wrote:'; sed 's/^/> /' payer.backup; } >reply.txt
# The width puts a line break inside the prefix of the second line.
tr '\n' ' ' <payer.backup | fold -b -w "$(python3 -c 'import sys; print(next(width for width in range(60, 200) if 0 < -int(sys.argv[1]) % width < 19))' "$(head -n 1 payer.backup | wc -c)")" >wrapped.txt
refused=()
for name in reply wrapped; do "$lodestone" wallet restore $name.txt --dir $name >/dev/null || refused+=($name.txt); done
[ ${#refused[@]} = 0 ] || fail "an intact backup of $line_count lines was refused in: ${refused[*]}"
echo "PASS: both texts were restored"
