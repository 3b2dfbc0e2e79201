#!/usr/bin/env bash
# Plays the full-size manuscript in both mark modes, with and without a laptop away, checks each final reading against
# the never-compacted replay, and prints the stored bytes. Usage: bench/sizes.sh [pinned|settled|off] [SEED]
set -euo pipefail
cd "$(dirname "$0")/.."
stet=${STET:-bin/stet} policy=${1:-pinned} seed=${2:-1} out=out/sizes/$policy-$seed
mkdir -p "$out"

play() { # NAME FLAGS...
	local name=$out/$1 start=$SECONDS
	shift
	"${stet}lab" book --seed "$seed" "$@" | "${stet}lab" replay - --compaction "$policy" --history "$name.history.gz" >"$name.jsonl"
	echo $((SECONDS - start)) >"$name.seconds"
	"${stet}lab" verify --history "$name.history.gz" "$name.jsonl" >"$name.verified"
	rm "$name.history.gz"
}

# The floor is the final text and its visible formatting alone, under our own compressor, for seed 1 (go run ./bench/engine away).
row() { # NAME FLOOR
	grep '^{"op":"stats"' "$out/$1.jsonl" | tr -c '0-9\n' ' ' | awk -v name="$1" -v floor="$2" -v seconds="$(cat "$out/$1.seconds")" '
		{ bytes[NR] = $1; dead = $3 + $4; if ($1 > most) most = $1 }
		END {
			low = high = bytes[NR - 1]
			for (i = int(NR / 2); i < NR; i++) { if (bytes[i] < low) low = bytes[i]; if (bytes[i] > high) high = bytes[i] }
			printf "| %s | %d | %.3f | %d | %d | %d to %d | %d |\n", name, bytes[NR], bytes[NR] / floor, dead, most, low, high, seconds
		}'
}

pids=()
for marks in history visible; do
	play "$marks" --marks "$marks" &
	pids+=($!)
	play "$marks-away" --marks "$marks" --away &
	pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done

echo "| script | bytes at the end | × floor | dead records left | most on the way | second half | seconds |"
echo "| --- | --: | --: | --: | --: | --: | --: |"
row history 165000
row history-away 165000
row visible 679000
row visible-away 679000
grep '' "$out"/*.verified
