#!/bin/sh
# Creates the host of compose.yaml in PostgreSQL, and the directories of its two daemons. A later run changes nothing.
set -eu
umask 077
cd /var/lib/lodestone-host
[ ! -d b ] || exit 0
[ -e a/host.key ] || lodestone wallet init --hosted --dir a --fleet /etc/lodestone/fleet.toml
lodestone wallet move-to-database --dir a --database postgres://lodestone@postgres/lodestone \
  --database-password-file /etc/lodestone/database.password
mkdir -p b.partial
cp a/host.key a/fleet.toml b.partial
sync b.partial/* b.partial
mv b.partial b
sync .
