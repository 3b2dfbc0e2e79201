#!/bin/sh
# Starts a cluster with fresh data, runs stetlab siege against it with the given options, and removes it all again.
# CLUSTER holds options for stet cluster, and TMPDIR says where the data goes.
set -eu
stet=${STET:-$(dirname "$0")/../bin/stet}
dir=$(mktemp -d "${TMPDIR:-/tmp}/stet-bench.XXXXXX")
# shellcheck disable=SC2086
"$stet" cluster --data "$dir" ${CLUSTER:-} 2>/dev/null &
cluster=$!
trap 'kill $cluster 2>/dev/null; wait $cluster || true; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM
"${stet}lab" siege "$@" --cluster "$dir/cluster.json"
