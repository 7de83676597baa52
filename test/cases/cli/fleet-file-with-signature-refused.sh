#!/bin/bash
# Creates wallets from a fleet file inside ordinary mail messages. CONTROL=1 uses messages without "=" and "[" around the file.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
refused_count=0
# check_message NAME TEXT_BEFORE TEXT_AFTER
check_message() {
	is_control && set -- "$1" "${2//[=[]/}" "${3//[=[]/}"
	{ printf '%s\n\n' "$2"; cat fleet/fleet.toml; printf '\n-- \nAnn Miller\n%s\n' "$3"; } >"$1.txt"
	"$lodestone" wallet init --dir "$1" --fleet "$1.txt" >/dev/null || refused_count=$((refused_count + 1))
}
check_message link 'Hi Bob, here is the fleet file.' 'https://example.net/contact?lang=en'
check_message outlook-image 'Hi Bob, here is the fleet file.' '[cid:image001.png@01DA1234.5678]'
check_message separator 'Hi Bob, here is the fleet file.' '=========='
check_message mail-header $'Subject: Fleet\nContent-Type: text/plain;\n\tcharset="us-ascii"\n\nHi Bob, here is the fleet file.' 'Operations'
[ $refused_count = 0 ] || fail "$refused_count of 4 messages with an intact fleet file were refused"
echo "PASS: all 4 messages were accepted"
