#!/bin/bash
# catch-up-fills-data-disk.sh with 100,000 coins, so the volume has 6.7 MB. Every coin has changed.
# CONTROL=1 gives the volume the stated minimum: 41 bytes for each coin and 10 MB.
export COIN_COUNT=100000
[ "${CONTROL:-0}" = 1 ] && export VOLUME_BYTES=$((COIN_COUNT * 41 + 10000000))
CONTROL=0 exec bash "$(dirname "$0")/catch-up-fills-data-disk.sh"
