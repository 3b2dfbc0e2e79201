#!/bin/bash
# Runs the faults of store-faults.sh on one machine, with each store node in a network namespace, and checks what the
# laptops recorded. It needs root and ip. A killed process keeps what it has written, so for real power cuts see
# -own-disks in internal/store/README.md.
#
#     make build && bench/store-faults-local.sh [FAULTS [SEED]]
#
#   BIN     a directory with stet and stetlab (default: bin)
#   RATE    edits a second (default: 500)
#   TMPDIR  where the data goes; each start of a node syncs that whole file system
set -eu
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
faults=${1:-100}
RANDOM=${2:-1}
script=$(realpath "$(dirname "$0")/store-faults.sh")
dir=$(mktemp -d)
echo "the logs are in $dir"
mkdir "$dir/bin" "$dir/laptops" "$dir/record"
cp "${BIN:-bin}"/stet{,lab} "$dir/bin"
export BIN=$dir/bin FOUNDERS="10.7.0.1 10.7.0.2 10.7.0.3" SPARES="10.7.0.4 10.7.0.5" STORE_FLAGS="--erase-within 40s --sweep 3s"
"$BIN/stet" secret "$BIN/secret" >/dev/null

mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip link set lo up
ip link add hub type bridge
ip addr add 10.7.0.100/24 dev hub
ip link set hub up
for n in 1 2 3 4 5; do
	ip netns add "node$n"
	ip link add "to$n" type veth peer name eth0 netns "node$n"
	ip link set "to$n" master hub up
	ip -n "node$n" addr add "10.7.0.$n/24" dev eth0
	ip -n "node$n" link set eth0 up
	ip -n "node$n" link set lo up
done

on() { HOST=10.7.0.$1 WORK=$dir/$1/work RESULTS=$dir/$1/results ip netns exec "node$1" "$script" "$2"; }
signal() { kill "-$2" "$(cat "$dir/$1/results/pid" 2>/dev/null)" 2>/dev/null || true; }
stores=10.7.0.1:7400,10.7.0.2:7400,10.7.0.3:7400,10.7.0.4:7400,10.7.0.5:7400
for n in 1 2 3; do on $n start; done
for port in 7380 7381; do
	"$BIN/stet" server --secret-file "$BIN/secret" --stores $stores --listen 127.0.0.1:$port >"$dir/server$port.log" 2>&1 &
	until grep -q msg=ready "$dir/server$port.log"; do sleep 0.2; done
done
laptops=(--secret-file "$BIN/secret" --servers 127.0.0.1:7380,127.0.0.1:7381 --data "$dir/laptops" --record "$dir/record"
	--processes 1 --manuscripts 50 --rate "${RATE:-500}")
"$BIN/stetlab" chaos laptops 0 "${laptops[@]}" >"$dir/laptops.log" 2>&1 &
typing=$!
sleep 5

kinds=(power power all-power partition partition pause old old empty flip membership membership)
for ((i = 1; i <= faults; i++)); do
	n=$((RANDOM % 5 + 1)) kind=${kinds[RANDOM % ${#kinds[@]}]} lasts=$((RANDOM % 4 + 1))
	echo "fault $i: $kind, node $n"
	case $kind in
	power) signal $n KILL && sleep $lasts && on $n start ;;
	all-power)
		for n in 1 2 3 4 5; do signal $n KILL; done
		for n in 1 2 3 4 5; do on $n start; done
		;;
	partition) ip link set "to$n" nomaster && sleep $lasts && ip link set "to$n" master hub ;;
	pause) signal $n STOP && sleep $lasts && signal $n CONT ;;
	*) on $n "$kind" ;;
	esac
	sleep 2
done

timeout 120 "$BIN/stet" nodes --wait --stores $stores --secret-file "$BIN/secret"
kill $typing
wait $typing || true
echo "faults that store-faults.sh made or skipped:"
cat "$dir"/*/results/*.faults.log | cut -d' ' -f3- | sort | uniq -c
if grep -l -e panic: -e 'may have been lost' -e 'have been lost' "$dir"/*/results/*.stet.log; then
	echo "a node has crashed, or reported a loss"
	exit 1
fi
"$BIN/stetlab" chaos check "${laptops[@]}"
for n in 1 2 3 4 5; do signal $n KILL; done
rm -rf "$dir" 2>/dev/null || { sleep 5 && rm -rf "$dir"; } # a node may still have been writing
