#!/bin/sh
# Starts a cluster with fresh data, TLS and an archive, runs stetlab load books against it with the given options, and removes it
# all again. CLUSTER holds options for stet cluster, NODES more for its nodes, and TMPDIR says where the data goes.
set -eu
stet=${STET:-$(dirname "$0")/../bin/stet}
dir=$(mktemp -d "${TMPDIR:-/tmp}/stet-bench.XXXXXX")
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=stet -addext subjectAltName=IP:127.0.0.1 \
	-keyout "$dir/key.pem" -out "$dir/cert.pem" 2>/dev/null
# shellcheck disable=SC2086
mkdir -p "$dir/archive"
"$stet" cluster --data "$dir" --archive "$dir/archive" ${CLUSTER:-} -- --tls-cert "$dir/cert.pem" --tls-key "$dir/key.pem" ${NODES:-} &
cluster=$!
trap 'kill $cluster 2>/dev/null; wait $cluster || true; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM
"${stet}lab" load books "$@" --cluster "$dir/cluster.json" --tls-ca "$dir/cert.pem" --data "$dir"
