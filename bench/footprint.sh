#!/bin/sh
# Plays full-size manuscripts through a real cluster under each policy, with one laptop away from each, and plots the
# size of the files. Under settled and off it takes up to 40 GB of memory.
# Options go to stetlab load footprint. The cluster's clocks are scaled down, as the history's time is.
set -eu
cd "$(dirname "$0")/.."
out=${OUT:-out/footprint}
mkdir -p "$out"
for policy in ${POLICIES:-pinned settled off}; do
	CLUSTER="--compaction $policy --sweep 2s --settle 30s --erase-within 80s" bench/cluster.sh footprint "$@" --samples "$out/footprint-$policy.jsonl"
done
bench/plot.py footprint "$out"/footprint-*.jsonl >"$out/footprint.svg"
