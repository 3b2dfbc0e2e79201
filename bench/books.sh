#!/bin/sh
# Starts a cluster with fresh data, TLS and an archive, runs stetlab load books against it with the given options, and removes it
# all again. CLUSTER holds options for stet cluster, NODES more for its nodes, and TMPDIR says where the data goes.
# RESULTS, if set, is a folder for what stetlab load table reads, and for its table.md.
set -eu
stet=${STET:-$(dirname "$0")/../bin/stet}
dir=$(mktemp -d "${TMPDIR:-/tmp}/stet-bench.XXXXXX")
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=stet -addext subjectAltName=IP:127.0.0.1 \
	-keyout "$dir/key.pem" -out "$dir/cert.pem" 2>/dev/null
mkdir -p "$dir/archive"
# shellcheck disable=SC2086
"$stet" cluster --data "$dir" --archive "$dir/archive" ${CLUSTER:-} -- --tls-cert "$dir/cert.pem" --tls-key "$dir/key.pem" ${NODES:-} &
cluster=$!
watch=
trap 'kill $cluster $watch 2>/dev/null; wait $cluster || true; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM
if [ -n "${RESULTS:-}" ]; then
	mkdir -p "$RESULTS"
	rm -f "$RESULTS/summary.json.gz"
	"$(dirname "$0")/watch.sh" all >"$RESULTS/watch.txt" &
	watch=$!
	set -- "$@" --summary "$RESULTS/summary.json.gz"
fi
status=0
"${stet}lab" load books "$@" --cluster "$dir/cluster.json" --tls-ca "$dir/cert.pem" --data "$dir" || status=$?
[ -z "$watch" ] || "${stet}lab" load table "$RESULTS" >"$RESULTS/table.md"
exit $status
