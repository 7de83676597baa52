#!/usr/bin/env bash
# A copy of all 25 servers tries to sign the replacement of server 24 with their keys, at production's own paths.
# One production server then starts on its copy's
# data directory, which has the inode and the path of the rehearsal, as the block-level clone of a rehearsal's disk has.
# Expected: production keeps its fleet file and its server 24. That server discards the foreign data, at the latest
# after its operator has deleted the file that its refusal to start names.
# CONTROL=1 leaves the succession out of the rehearsal.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
start_all_servers() { local index; for index in $(seq 0 24); do start_server "$index"; done; wait_for_servers $(seq 0 24); }
stop_all_servers() { kill "${server_pids[@]}" 2>/dev/null; wait "${server_pids[@]}" 2>/dev/null; }
create_wallets owner; mint_coins owner 5

# Production is stopped during the rehearsal, which stands for an isolated network.
stop_all_servers
mv fleet production; cp -a production fleet
rm -r fleet/operators # These keys are on no server.
start_all_servers
if [ "${CONTROL:-0}" != 1 ]; then
	run_setup fleet operator-key new-operator
	run_setup server init --dir new-identity --host "${server_hosts[24]}" --port 7400 --operator-public new-operator/operator-public.toml
	write_proposal work --server 24 --public new-identity/server.toml
	for index in $(seq 0 24); do
		signature_flags=(--fingerprint "$(jq -r .fingerprint work/proposal.json)" --output "work/signature-$index.toml" work/proposal.toml)
		mkdir -p "work/key-$index"
		sed 's/private-identity/private-operator-key/; s/^signing_seed/key/; /^channel_secret/d' \
			"$(get_server_directory "$index")/identity.toml" >"work/key-$index/operator-key.toml"
		"$lodestone" server sign --dir "$(get_server_directory "$index")" "${signature_flags[@]}" 2>>refusals.log ||
			"$lodestone" fleet sign --fleet fleet/fleet.toml --operator-dir "work/key-$index" "${signature_flags[@]}" 2>>refusals.log
	done
	if "$lodestone" fleet amend --fleet fleet/fleet.toml --output work/successor.toml work/signature-*.toml; then
		install -m 644 work/successor.toml fleet/server-03/fleet.toml
		wait_until 20 has_sequence 3 1 || { echo "ERROR: the rehearsal did not enact its succession"; exit 2; }
	elif [ "$(grep -cE "no server's identity signs|belongs to no operator" refusals.log)" != 50 ]; then
		cat refusals.log; echo "ERROR: signing failed for another reason than the keys"; exit 2
	fi
fi
stop_all_servers; mkdir rehearsal; mv fleet rehearsal/; mv production fleet
start_all_servers

stop_server 3
rm -rf fleet/server-03/data; mv rehearsal/fleet/server-03/data fleet/server-03/data
start_server 3; wait_for_start 3
if has_exited 3; then
	tail -n 1 server-3.log | grep 'rehearsal.*delete fleet/server-03/data/adopted-fleet.toml' || fail "server 3 exited without naming a way out"
	rm fleet/server-03/data/adopted-fleet.toml
	start_server 3
fi
wait_for_servers 3
sleep 5
echo "server 3: $(fetch_route 3 /metrics | grep '^lodestone_discarded_disk' | tr '\n' ' ')"
changed_count=$(grep -l '^sequence = 1' fleet/server-*/fleet.toml | wc -l)
is_serving 24 || { tail -n 1 server-24.log; fail "one foreign data directory retired production's server 24, and rewrote $changed_count fleet files"; }
[ "$changed_count" = 0 ] || fail "one foreign data directory rewrote $changed_count fleet files"
fetch_route 3 /metrics | grep -q '^lodestone_discarded_disk{.*} 1' || fail "server 3 has not discarded the foreign data"
echo "PASS: production kept its fleet"
