#!/usr/bin/env bash
set -u
stet=$(dirname "$0")/../../../bin/stet work=$(mktemp -d) pids=()
trap 'kill -9 "${pids[@]}"; wait; rm -rf "$work"' EXIT
partitions=2000
[[ -z ${CONTROL:-} ]] || partitions=24
net=127.$((1 + RANDOM % 250)).$((RANDOM % 250))
core=$(taskset -pc $$ | grep -oE '[0-9]+$')
(umask 077 && od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$work/secret")
for i in 1 2 3; do
  taskset -c "$core" "$stet" store --secret-file "$work/secret" --data "$work/$i" --archive none --partitions $partitions \
    --peers "$net.1:27400,$net.2:27400,$net.3:27400" --index $((i - 1)) --http "$net.$i:27380" >"$work/$i.log" 2>&1 &
  pids+=($!)
done

while ((SECONDS < 240)); do
  sleep 5
  kill -0 "${pids[@]}" || { tail "$work"/*.log; exit 2; }
  ready=0
  for i in 1 2 3; do
    if said=$(curl -s --fail-with-body -m 5 "http://$net.$i:27380/readyz"); then ready=$((ready + 1)); else problem=${said:-${problem:-}}; fi
  done
  ((ready < 3)) || { echo "all were ready after $SECONDS s"; exit 0; }
done
echo "after four minutes: ${problem:-no node answers}"
exit 1
