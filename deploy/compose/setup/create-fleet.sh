#!/bin/sh
# Creates the fleet, the relay and the secrets of compose.yaml. A later run keeps them, and renews the relay's certificate.
set -eu
umask 077
cd /var/lib/lodestone
if [ ! -d fleet ]; then
  rm -rf fleet.partial
  lodestone fleet init --dir fleet.partial --unit USD --decimals 2 --hosts "$(seq -s, -f server-%02g 0 24)"
  mv fleet.partial fleet
  sync .
fi

# create_file PATH MODE COMMAND... stores the output of COMMAND in PATH, unless that exists.
create_file() {
  path=$1 mode=$2
  shift 2
  [ ! -e "$path" ] || return 0
  "$@" >"$path.partial"
  chmod "$mode" "$path.partial"
  sync "$path.partial"
  mv "$path.partial" "$path"
}

relay=/var/lib/lodestone-relay
[ -e $relay/relay.toml ] || lodestone relay init --dir $relay --ip 172.30.74.2
create_file $relay/fleet.toml 600 cat fleet/fleet.toml
lodestone server certify --dir fleet/server-00 --lifetime 2160h --output $relay/relay-certificate.toml $relay/relay.toml

cd /etc/lodestone
for name in api.token backup.token database.password; do
  create_file $name 600 openssl rand -hex 24
done
create_file metrics.token 640 openssl rand -hex 24
create_file fleet.toml 600 cat /var/lib/lodestone/fleet/fleet.toml
create_file tls.key 600 openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256
create_file tls.crt 640 openssl req -x509 -key tls.key -days 3650 -subj /CN=lodestone-host \
  -addext subjectAltName=DNS:localhost,DNS:host-a,DNS:host-b,IP:127.0.0.1
sync . $relay
