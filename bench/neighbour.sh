#!/bin/sh
# Runs stetlab load with the given options beside bench/neighbour.py, on a fresh cluster, and prints each second's p99.
# STAGE is the seconds allowed for setting the stage. STET, CLUSTER and TMPDIR are as for cluster.sh.
set -eu
here=$(dirname "$0")
stet=${STET:-$here/../bin/stet}
dir=$(mktemp -d "${TMPDIR:-/tmp}/stet-bench.XXXXXX")
# shellcheck disable=SC2086
"$stet" cluster --data "$dir" ${CLUSTER:-} &
cluster=$!
trap 'kill $cluster 2>/dev/null; wait $cluster || true; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM
"$here/neighbour.py" > "$dir/script.jsonl"
start=$(($(date +%s) + ${STAGE:-20}))
load() { "${stet}lab" load "$@" --quiet --cluster "$dir/cluster.json" --data "$dir" --start-at $start; }
load --script "$dir/script.jsonl" > "$dir/neighbour.json" &
neighbour=$!
load "$@" --duration 20s --timeline "$dir/timeline.jsonl"
wait $neighbour
cat "$dir/neighbour.json"
"$here/seconds.py" "$dir/timeline.jsonl"
