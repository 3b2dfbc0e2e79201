#!/bin/sh
# Prints the cores that a cluster uses with nothing to do, after a little load. CLUSTER holds options for stet cluster.
set -eu
bin=$(dirname "$0")/../bin
dir=$(mktemp -d "${TMPDIR:-/tmp}/stet-bench.XXXXXX")
# shellcheck disable=SC2086
"$bin/stet" cluster --data "$dir" ${CLUSTER:-} >/dev/null &
cluster=$!
trap 'kill $cluster 2>/dev/null; wait $cluster || true; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM
"$bin/stetlab" load --cluster "$dir/cluster.json" --data "$dir" --duration 2s --quiet >/dev/null
python3 - "$dir/cluster.json" <<'PYTHON'
import json, os, sys, time
nodes = json.load(open(sys.argv[1]))["nodes"]

def used(role):
    stats = [open(f"/proc/{node['pid']}/stat").read().split() for node in nodes if node["role"] == role]
    return sum(int(s[13]) + int(s[14]) for s in stats) / os.sysconf("SC_CLK_TCK")

time.sleep(5)
seconds, before = 20, {role: used(role) for role in ("server", "store")}
time.sleep(seconds)
print(json.dumps({role + "_cores": round((used(role) - start) / seconds, 3) for role, start in before.items()}))
PYTHON
