#!/bin/bash
# Starts or harms the store node on this machine, for a run of faults across several. Something else chooses the faults,
# cuts the power and the network, and runs stetlab chaos laptops and stetlab chaos check against the servers.
#
#     store-faults.sh start        start the node, as after a power cut
#     store-faults.sh old          kill it, and start it on its disk as it was at its previous start
#     store-faults.sh empty        kill it, and start it on an empty disk
#     store-faults.sh flip         flip a bit in each of its tables while it runs
#     store-faults.sh membership   remove it from the cluster, or if it is out, add it with an empty disk
#
#   FOUNDERS, SPARES   the store's machines, with spaces between; the spares are out at first
#   HOST               this one
#   BIN                a directory with stet, and a file named secret
#   WORK, RESULTS      directories for the data, and for the logs, which must outlive a power cut
#   STORE_FLAGS
set -eu
mkdir -p "$WORK" "$RESULTS"
addresses() { for name in $1; do echo "$name:7400"; done | paste -sd,; }
note() { echo "$(date +%s.%N) $HOST $*" >>"$RESULTS/$HOST.faults.log"; }
nodes() { timeout 8 "$BIN/stet" nodes "$@" --stores "$(addresses "$FOUNDERS $SPARES")" --secret-file "$BIN/secret"; }

stop() {
	local pid
	pid=$(cat "$RESULTS/pid" 2>/dev/null) || return 0
	while grep -qa "$WORK" "/proc/$pid/cmdline" 2>/dev/null; do kill -KILL "$pid" && sleep 0.05; done
}

start() {
	local index=0 name identity=()
	for name in $FOUNDERS; do
		[ "$name" = "$HOST" ] && identity=(--peers "$(addresses "$FOUNDERS")" --index $index)
		index=$((index + 1))
	done
	[ -e "$RESULTS/joined" ] && identity=(--join "$(addresses "$FOUNDERS $SPARES")" --advertise "$HOST:7400")
	[ ${#identity[@]} -gt 0 ] || return 0
	stop
	mkdir -p "$WORK/store"
	rm -rf "$RESULTS/../old" && cp -a "$WORK/store" "$RESULTS/../old"
	sync -f "$WORK"
	# shellcheck disable=SC2086
	"$BIN/stet" store --secret-file "$BIN/secret" --data "$WORK/store" --listen 0.0.0.0 --http :7402 --archive none --profile \
		"${identity[@]}" ${STORE_FLAGS:-} >>"$RESULTS/$HOST.stet.log" 2>&1 &
	echo $! >"$RESULTS/pid"
}

# The store allows for one bad disk at a time, so a disk is spoiled only while every node has all that it should.
settled() { nodes --wait >"$RESULTS/nodes" || { note "skipped $1" && exit 0; }; }
member() { grep -q "^$HOST:" "$RESULTS/nodes"; }

case $1 in
start) start ;;
old | empty)
	settled "$1"
	member || exit 0
	stop
	rm -rf "$WORK/store"
	[ "$1" = empty ] || cp -a "$RESULTS/../old" "$WORK/store"
	start
	;;
flip)
	settled flip
	member || exit 0
	python3 - "$WORK"/store/pebble/*/*.sst <<-'PYTHON'
		import contextlib, os, random, sys
		for name in sys.argv[1:]:
		    with contextlib.suppress(OSError), open(name, "r+b") as f:
		        at = random.randrange(os.path.getsize(name) // 2)
		        os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 4]), at)
		        os.fsync(f.fileno())
	PYTHON
	sleep 6 # until it has been noticed, so that the next fault waits for the repair
	;;
membership)
	settled membership
	if member; then
		nodes remove "$HOST:7400" >/dev/null 2>&1 || { note "skipped removal" && exit 0; }
		set -- remove
	else
		stop
		rm -rf "$WORK/store"
		touch "$RESULTS/joined"
		start
		nodes add "$HOST:7400" >/dev/null
		set -- add
	fi
	;;
esac
note "$1"
