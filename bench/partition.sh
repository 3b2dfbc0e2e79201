#!/bin/bash
# How soon saving resumes after a partition that drops packets, which the proxies of make chaos cannot do. Each host is
# a network namespace: 1 to 3 are stores, 4 and 5 relays, 6 has a relay and laptops, and 7 only laptops.
#     bench/partition.sh "6 7" 20 23 26     # cuts those hosts off from all others, for so many seconds in turn
# It needs Linux with user namespaces, ip and jq. KEEP names a directory that is not removed.
set -eu
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rn "$0" "$@"
bin=$(dirname "$0")/../bin
stet=${STET:-$bin/stet} dir=${KEEP:-$(mktemp -d)} victims=$1
shift && mkdir -p "$dir"
declare -a host crowds
trap 'kill $(jobs -p); wait; [ -n "${KEEP:-}" ] || rm -rf "$dir"' EXIT

on() { exec nsenter -n -t "${host[$1]}" "${@:2}"; }
forward() { echo "$2" >"/proc/sys/net/ipv4/conf/to$1/forwarding"; }
for h in 1 2 3 4 5 6 7; do
	unshare -n sleep infinity &
	host[h]=$! && sleep 0.2
	ip link add name "to$h" up type veth peer name eth0 netns "${host[h]}"
	ip address add "10.0.$h.1/24" dev "to$h" && forward "$h" 1
	(on "$h" sh -c "ip link set lo up; ip link set eth0 up; ip address add 10.0.$h.2/24 dev eth0; ip route add default via 10.0.$h.1")
done

"$stet" secret "$dir/secret" >/dev/null
stores=10.0.1.2:7400,10.0.2.2:7400,10.0.3.2:7400
for h in 1 2 3; do
	on "$h" "$stet" store --secret-file "$dir/secret" --data "$dir/store$h" --peers $stores --index $((h - 1)) --archive none --erase-within 20s --settle 1s 2>"$dir/$h.log" &
done
for h in 4 5 6; do
	on "$h" "$stet" server --secret-file "$dir/secret" --stores $stores --listen :7380 2>"$dir/$h.log" &
done

# Each crowd is 150 laptops on one host. The last knows only one server, as a browser does.
declare -A at=([relayed]=6 [roaming]=6 [remote]=7)
declare -A knows=([relayed]=10.0.6.2:7380 [roaming]=10.0.6.2:7380,10.0.4.2:7380,10.0.5.2:7380 [remote]=10.0.4.2:7380)
crowd() {
	on "${at[$1]}" "${stet}lab" chaos "${@:2}" --prefix "$1" --servers "${knows[$1]}" --secret-file "$dir/secret" \
		--data "$dir/$1" --record "$dir/$1.record" --manuscripts 100 --processes 1 --rate 300
}
sleep 5
for c in "${!at[@]}"; do
	crowd "$c" laptops 0 >"$dir/$c.pulses" &
	crowds+=($!)
done
sleep 5

for seconds; do
	for h in $victims; do forward "$h" 0 && ip route add blackhole "10.0.$h.2"; done
	sleep "$seconds"
	for h in $victims; do forward "$h" 1 && ip route del blackhole "10.0.$h.2"; done
	healed=$(date +%s%3N) && sleep 25
	printf 'cut for %s s; the last edit from before the healing was saved after, ms:' "$seconds"
	for c in relayed roaming remote; do
		printf ' %s %s' "$c" "$(jq -s --argjson h "$healed" '[0, (.[] | select(.t - .saved_ms < $h) | .t - $h)] | max' "$dir/$c.pulses")"
	done
	echo
done
kill "${crowds[@]}" && wait "${crowds[@]}"
for c in "${!at[@]}"; do (crowd "$c" check); done
