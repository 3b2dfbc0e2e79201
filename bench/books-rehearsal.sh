#!/bin/bash
# Rehearses a run on many machines with each as a process on an address of loopback, and prints its table: books-rehearsal.sh OPTIONS
# One shard is killed while it writes its books, and must join again. With SeaweedFS's weed on the PATH there is an archive.
# It takes the ports 7380, 7400 to 7402 and 8333 to 8340 of 127.0.1.x. RESULTS, if set, is where the machines' folders stay.
set -eu
here=$(dirname "$0")
dir=$(mktemp -d "${TMPDIR:-/tmp}/stet-rehearsal.XXXXXX")
results=${RESULTS:-$dir/results}
STORES=$(echo 127.0.1.{1..3}) SERVERS=$(echo 127.0.1.{11..13}) LOADS=$(echo 127.0.1.{21..23})
export BIN=$dir/bin STORES SERVERS LOADS BUCKET=
mkdir "$BIN"
cp "$here/../bin/stet" "$here/../bin/stetlab" "$BIN"
if weed=$(command -v weed); then
	ln -s "$weed" "$BIN/weed"
	BUCKET=127.0.1.31
fi

on() { HOST=$1 LISTEN=$1 WORK=$dir/$1 RESULTS=$results/$1 "$here/books-machine.sh" "${@:2}"; }
everywhere() { for host in $BUCKET $STORES $SERVERS $LOADS; do on "$host" "$@"; done; }
trap 'everywhere stop; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM

"$here/books-machine.sh" keys 2>/dev/null
everywhere start "$@"
on 127.0.1.22 wait 'manuscripts are ready' >&2
on 127.0.1.22 stop
on 127.0.1.22 start "$@"
everywhere wait 'ended with status' >&2
everywhere status >&2
everywhere stop
"$BIN/stetlab" load table "$results"/*
