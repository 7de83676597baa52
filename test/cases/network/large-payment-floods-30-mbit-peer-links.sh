#!/usr/bin/env bash
# large-payment-floods-peer-links.sh at 30 Mbit/s. CONTROL=1 stops 6 servers instead of 7.
RATE_MBIT=30 exec bash "$(dirname "$0")/large-payment-floods-peer-links.sh"
