#!/bin/bash
# Runs one role of lodestone-bench beside sample_machine.py, which ends with it.
#
# Usage: run_role.sh BENCH_BINARY server|host|relay|wallets INDEX COORDINATOR_ADDRESS DATA_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail

bench=$1 role=$2 index=$3 coordinator=$4 data_directory=$5 output_directory=$6
first_status_port=7050 relay_port=7075
role_flags=() sampler_flags=()
if [[ $role != wallets ]]; then
	role_flags=(--listen-host 0.0.0.0)
fi
if [[ $role == server ]]; then
	sampler_flags=(--metrics-url "http://127.0.0.1:$((first_status_port + index))/metrics")
elif [[ $role == relay ]]; then
	sampler_flags=(--metrics-url "http://127.0.0.1:$relay_port/metrics")
fi

mkdir -p "$output_directory"
"$(dirname "$0")/sample_machine.py" "$output_directory/$role-$index.samples.gz" "${sampler_flags[@]}" &
sampler_id=$!
trap 'kill "$sampler_id"; wait' EXIT
"$bench" "$role" --coordinator "$coordinator" --index "$index" --dir "$data_directory" \
	--output-dir "$output_directory" "${role_flags[@]}"
