#!/bin/bash
# Runs a small fleet on this machine, each host on its own loopback address, while hosts are paused and killed.
# Options go to stetlab fleet. SMALL, LASTS, STAGE and PORT change its size, its times in seconds and its ports, and KEEP
# names a directory that is not removed. It needs Linux. bench/fleet.md has the same on many machines.
set -eu
stet=${STET:-$(dirname "$0")/../bin/stet}
small=${SMALL:-8} lasts=${LASTS:-60} start=$(($(date +%s) + ${STAGE:-20}))
dir=${KEEP:-$(mktemp -d "${TMPDIR:-/tmp}/stet-fleet.XXXXXX")}
mkdir -p "$dir"
declare -A pid
trap 'set +e; for p in "${pid[@]}"; do pkill -CONT -s "$p"; done; kill "${pid[@]}"; wait; [ -n "${KEEP:-}" ] || rm -rf "$dir"' EXIT
"$stet" secret "$dir/secret" >&2
hosts() { seq -s "${3:-,}" -f 127.0.1.%g "$1" "$2"; }
options=(--stores "$(hosts 1 3)" --large "$(hosts 4 4)" --small "$(hosts 5 $((4 + small)))"
	--servers $((2 + small * 6 / 5)) --port "${PORT:-7380}" --secret-file "$dir/secret" --start-at "$start" --ramp 2s
	--duration "${lasts}s" --laptops $((10 * small)) --docs $((3 * small)) --stored $((10 * small)) --rate $((25 * small))
	--full-size 50000 --full-marks 500 --away 0.5 --absent 0.1 --absent-for 20s
	--store-args '--erase-within 16s' "$@")
up() {
	setsid "${stet}lab" fleet --self "$1" --data "$dir/$1/data" --record "$dir/$1/record" --summary "$dir/$1.json.gz" "${options[@]}" 2>>"$dir/$1.log" &
	pid[$1]=$!
}
for host in $(hosts 1 $((4 + small)) ' '); do up "$host"; done

# strike KIND HOST...: pauses or kills every process in their sessions for a tenth of the run.
strike() {
	local kind=$1 from host
	shift && from=$(date +%s)
	for host; do pkill "-$([ "$kind" = pause ] && echo STOP || echo KILL)" -s "${pid[$host]}"; done
	sleep $((lasts / 10))
	for host; do if [ "$kind" = pause ]; then pkill -CONT -s "${pid[$host]}"; else up "$host"; fi; done
	echo "$kind $from $(date +%s) $*" >>"$dir/faults"
	sleep $((lasts / 20))
}
sleep $((start - $(date +%s) + lasts / 5))
strike kill 127.0.1.{4,5,6}
strike pause 127.0.1.{3,7}
strike kill 127.0.1.{1,5}
strike pause 127.0.1.{2,6}
for host in $(hosts 4 $((4 + small)) ' '); do
	until grep -q msg=finished "$dir/$host.log"; do kill -0 "${pid[$host]}" && sleep 1 || exit 1; done
done
"${stet}lab" fleet merge "$dir"/*.json.gz --faults "$dir/faults" --timeline "$dir/timeline.jsonl" --report "$dir/report.md"
