#!/bin/sh
# away.sh DIR OPTIONS... runs bench/away against a cluster with an archive, whose data stays in DIR.
# NODES holds more options for the nodes.
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "$1/archive"
dir=$(cd "$1" && pwd)
shift
go build -C "$root" -o "$dir/bin/" ./cmd/stet ./bench/away
# shellcheck disable=SC2086
mkdir -p "$dir/archive"
"$dir/bin/stet" cluster --data "$dir" --servers 1 --cores "$(nproc)" --archive "$dir/archive" -- ${NODES:-} &
cluster=$!
trap 'kill $cluster 2>/dev/null; wait $cluster || true' EXIT
trap 'exit 130' INT TERM
"$dir/bin/away" -dir "$dir" "$@"
