#!/bin/bash
# Plays this machine's part in one run across several. Start it on all of them at once, with the same settings but HOST.
# Stores and servers replace those of the last run, with fresh data, and stay up. Load machines play their shard, with
# the given options for stetlab load. Then gather every machine's RESULTS, and run bench/report.py on them.
#
#   STORES, SERVERS, LOADS   the machines in each role, with spaces between
#   HOST                     this one
#   BIN                      a directory with stet, stetlab, and a file named secret (from stet secret)
#   WORK, RESULTS            directories for the data, and for this run's logs and figures
#   STORE_FLAGS, SERVER_FLAGS
set -eu

# place prints where this machine is in a list, from 0, or fails.
place() {
	local i=0 name
	for name in $1; do
		[ "$name" = "$HOST" ] && echo $i && return
		i=$((i + 1))
	done
	return 1
}

# addresses prints a list's names with a port each, and commas between.
addresses() { for name in $1; do echo "$name:$2"; done | paste -sd,; }

# background starts a command that the next run will end.
background() {
	"$@" >"$RESULTS/$HOST.$(basename "$1").log" 2>&1 &
	echo $! >>"$WORK/pids"
}

# counters prints the time, the processors' times and TCP's counts, once a second.
counters() { while :; do date +%s.%N; head -1 /proc/stat; grep '^Tcp: [0-9]' /proc/net/snmp; sleep 1; done; }

place "$STORES $SERVERS $LOADS" >/dev/null || exit 0
mkdir -p "$WORK" "$RESULTS"
[ -f "$WORK/pids" ] && xargs kill -KILL <"$WORK/pids" 2>/dev/null || true
sleep 1
rm -rf "$WORK/pids" "$WORK/store"
ulimit -n "$(ulimit -Hn)"
background counters
place "$LOADS" >/dev/null || echo 250000 >/proc/$$/timerslack_ns # as the units in deploy/systemd do

# shellcheck disable=SC2086
if index=$(place "$STORES"); then
	background "$BIN/stet" store --secret-file "$BIN/secret" --data "$WORK/store" --listen 0.0.0.0 --http :7402 --archive none --profile \
		--peers "$(addresses "$STORES" 7400)" --index "$index" ${STORE_FLAGS:-}
elif place "$SERVERS" >/dev/null; then
	background "$BIN/stet" server --secret-file "$BIN/secret" --stores "$(addresses "$STORES" 7400)" --profile \
		--listen :7380 ${SERVER_FLAGS:-}
else
	sleep 2
	for server in $SERVERS; do
		timeout 60 sh -c "until curl -sf http://$server:7380/readyz >/dev/null; do sleep 0.3; done"
		for _ in 1 2 3; do curl -so /dev/null -w '%{time_connect}\n' "http://$server:7380/readyz"; done >>"$RESULTS/$HOST.trips.log"
	done
	"$BIN/stetlab" load --servers "$(addresses "$SERVERS" 7380)" --store-http "$(addresses "$STORES" 7402)" \
		--token "$("$BIN/stet" token --secret-file "$BIN/secret" --subject load --admin '*')" --secret-file "$BIN/secret" --data "$WORK" --prefix run/ \
		--shard "$(place "$LOADS")/$(wc -w <<<"$LOADS")" --summary "$RESULTS/$HOST.summary.json" "$@" \
		>"$RESULTS/$HOST.load.log" 2>&1
fi
