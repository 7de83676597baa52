#!/usr/bin/env bash
# An operator keeps a test directory whose fleet file has only test addresses, and starts it on a copy of a server's data.
# Production has replaced its mint key since that file was made.
# Expected: the copy stays at the test addresses, or refuses to start. It never contacts production.
# CONTROL=1 leaves the succession out.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
mkdir copy; cp fleet/server-03/identity.toml copy/
sed 's/127\.0\.1\./127.0.2./' fleet/fleet.toml >copy/fleet.toml
if [ "${CONTROL:-0}" != 1 ]; then
	run_setup fleet mint-key new-mint
	write_proposal succession --mint-public new-mint/mint-public.toml
	enact_proposal succession $(seq 0 18)
	wait_until 20 has_sequence 3 1 || { echo "ERROR: server 3 did not adopt the succession"; exit 2; }
fi
cp -r fleet/server-03/data copy/data
# Its own runtime directory stands for another machine.
"$lodestone" server run --dir copy --runtime-dir "$PWD/runtime" --listen-host 127.0.2.4 2>copy.log &
sleep 12
peer_count=$(curl --silent --noproxy '*' http://127.0.2.4:7402/metrics | sed -n 's/^lodestone_peers{condition="connected"} //p')
"$lodestone" fleet status --dir fleet | tail -n +27
grep -v level=INFO copy.log | head -n 3; grep -v level=INFO server-3.log | head -n 3
grep -q '127\.0\.1\.' copy/fleet.toml && fail "the copy replaced its fleet file with production's addresses, and is connected to ${peer_count:-0} of production's servers"
echo "PASS: the copy kept its test addresses"
