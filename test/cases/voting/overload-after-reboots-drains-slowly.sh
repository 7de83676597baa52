#!/usr/bin/env bash
# In virtual time, 12 servers reboot with open votes while payments arrive at 1.2 times the fleet's capacity.
# Expected: the backlog ends within twice its nominal work, plus the settle target. CONTROL=1 offers a twentieth of that rate.
max_load_factor=2; [ "${CONTROL:-0}" = 1 ] && max_load_factor=0.1
output=$(go test ./internal/verify/settle -count 1 -v -run GeneratedOverloads -first-seed 7 -overload-seeds 1 -max-load-factor $max_load_factor 2>&1)
exit_code=$?
summary=$(grep -o '[0-9.]* times the capacity left.*' <<<"$output") || { echo "$output"; echo "ERROR: the overload did not run"; exit 2; }
[ $exit_code = 0 ] && { echo "PASS: $summary"; exit 0; }
echo "FAIL: $(grep -m 1 -o '[a-z][^:]*, expected at most.*' <<<"$output")"
exit 1
