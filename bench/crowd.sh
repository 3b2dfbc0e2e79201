#!/bin/sh
# One machine's share of the peak, with one crowd, whose manuscript is also cut every EVERY seconds so that a short run
# has several cuts. Options go to stetlab load. PIN is put before the load, as in PIN='taskset -c 0-7'.
set -eu
stet=${STET:-$(dirname "$0")/../bin/stet}
dir=$(mktemp -d "${TMPDIR:-/tmp}/stet-bench.XXXXXX")
# shellcheck disable=SC2086
"$stet" cluster --data "$dir" ${CLUSTER:-} &
started=$!
trap 'kill $started 2>/dev/null; wait || true; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM
field="import json, sys; print(json.load(sys.stdin)"
while sleep "${EVERY:-15}"; do
	server=$(python3 -c "${field}['servers'][0])" <"$dir/cluster.json")
	token=$(python3 -c "${field}['token'])" <"$dir/cluster.json")
	"$stet" cut m0 --server "http://$server" --token "$token" >/dev/null || true
done &
started="$started $!"
${PIN:-} "${stet}lab" load --laptops 3750 --docs 1250 --rate 10000 --duration 60s --prefix m "$@" --cluster "$dir/cluster.json" --data "$dir"
