#!/usr/bin/env bash
# Run a prepared night on a local cluster, and print its table: one_machine.sh NIGHT_DIR OUTPUT_DIR --workers 6 --slots 16
set -euo pipefail
night=$1 output=$2 cluster=$(mktemp -d)/cluster
mkdir -p "$output"
trap 'python -m forerun cluster down "$cluster" >/dev/null; rm -rf "${cluster%/*}"' EXIT
NIGHT_TRACE_DIR=${cluster%/*} PYTHONPATH=$PWD/benchmarks/night/hooks python -m forerun cluster up "$cluster" "${@:3}"
python -m benchmarks.night.machine all "${cluster%/*}" "$output/all.machine" &
python -m benchmarks.night.submit "$night" "$cluster" "$output" --warm-up 5 >&2 || status=$?
kill $! && wait
python -m benchmarks.night.table "$output"
exit "${status:-0}"
