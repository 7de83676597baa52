#!/bin/sh
# Usage: mint-payment.sh AMOUNT. Mints AMOUNT in the fleet of compose.yaml, and prints it as a payment.
set -eu
cd /var/lib/lodestone
[ -e issuer/wallet.key ] || lodestone wallet init --dir issuer --fleet fleet/fleet.toml >&2
lodestone mint "$1" --dir issuer --key fleet/mint-key.toml --yes >&2
lodestone wallet send "$1" --dir issuer --yes
