#!/usr/bin/env bash
# A server whose address is an IPv6 literal moves, by the edit in docs/runbook.md, with $host both bare and in brackets.
# Expected: one of the two spellings changes exactly that server's three addresses. CONTROL=1 uses IPv4 literals.
support_directory=$(realpath "$(dirname "$0")/../support")
edit_command=$(sed -n '/^## Move a server to a new address/,/^For a new machine/p' docs/runbook.md | grep -F '$new_host')
[ -n "$edit_command" ] || { echo "ERROR: docs/runbook.md has no command with \$new_host in its section on moving a server"; exit 2; }
. "$support_directory/common.bash"
lodestone() { "$lodestone" "$@"; }
prefix=2001:db8::; [ "${CONTROL:-0}" != 1 ] || prefix=192.0.2.
# These servers are never started.
run_setup fleet init --dir original --hosts "$(seq -s, -f "$prefix%g" 10 34)"
for format in '%s' '[%s]'; do
	host=$(printf "$format" "${prefix}17") new_host=$(printf "$format" "${prefix}99")
	rm -rf moved; cp -r original/server-07 moved
	eval "${edit_command//\/var\/lib\/lodestone/moved}"; exit_code=$?
	changed_count=$(diff original/server-07/fleet.toml moved/fleet.toml | grep -c '^>') moved_count=$(grep -cF "${prefix}99" moved/fleet.toml)
	echo "host=$host: exit code $exit_code, $changed_count lines changed"
	[ "$changed_count $moved_count" != "3 3" ] || { echo "PASS: the edit moved the three addresses"; exit 0; }
done
fail "the runbook's edit leaves the old IPv6 address in the fleet file"
