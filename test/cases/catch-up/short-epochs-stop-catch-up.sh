#!/bin/bash
# peer-reboots-stop-catch-up.sh with a table of one range, which takes 7 s to cross the link, and a reboot every 4 s.
# CONTROL=1 leaves out the reboots. Needs /dev/net/tun.
COIN_COUNT=65536 RATE_KBIT=2000 REBOOT_INTERVAL=4 REBOOT_DELAY=0 CATCH_UP_TIMEOUT=60 exec bash "$(dirname "$0")/peer-reboots-stop-catch-up.sh"
