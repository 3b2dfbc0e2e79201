#!/bin/bash
# Plays one machine's part in a run of stetlab load books across several; books.md has the steps.
#
#   books-machine.sh keys             makes the secret and the certificate in BIN, which then goes to every machine
#   books-machine.sh start OPTIONS    starts this machine's part in the background, unless it is running; OPTIONS are the load's
#   books-machine.sh status           prints the last line of its log
#   books-machine.sh wait TEXT        waits until its load has printed that, or has ended
#   books-machine.sh profile SECONDS  takes a profile of its node, in the background
#   books-machine.sh stop             ends all that it has started, and packs the logs
#
#   STORES, SERVERS, LOADS   the machines in each role, with spaces between
#   BUCKET                   one more, which runs SeaweedFS (BIN/weed) for the archive; without it there is none
#   HOST                     this machine
#   BIN, WORK, RESULTS       directories: with stet and stetlab; for the data; for logs and figures, which no power cut may reach
#   ZONES                    how many there are (default: 3); each role's machines are dealt to them in turn
#   STORE_FLAGS, SERVER_FLAGS  more options for the nodes
#   PREFIX                   of the manuscripts (default: run/); another run on the same cluster needs another
#   LISTEN                   the address to listen on (default: all)
set -eu
here=$(dirname "$0")
listen=${LISTEN:-0.0.0.0}

# place prints where this machine is in a list, from 0, or nothing.
place() { tr -s ' \n' '\n' <<<"$1" | awk -v host="$HOST" '$0 == host { print n + 0 } NF { n++ }'; }

# addresses prints each of some names with a port, and commas between.
addresses() { for name in $1; do echo "$name:$2"; done | paste -sd,; }

# running succeeds while something that begin has started holds its lock.
running() { ! flock -n "$RESULTS/$1.lock" true; }

# begin runs a command in a process group of its own, given a name and a log.
begin() {
	local name=$1 log=$RESULTS/$2
	shift 2
	running "$name" && return
	set -m
	(flock 9 && "$@") 9>"$RESULTS/$name.lock" >>"$log" 2>&1 </dev/null &
	echo $! >"$RESULTS/$name.pid"
	set +m
}

# bucket makes the archive's, or finds it there, and waits up to five minutes for its server.
bucket() {
	local sign=(--aws-sigv4 aws:amz:us-east-1:s3 --user id:secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD')
	for _ in $(seq 300); do
		curl -sf -m 5 -o /dev/null "${sign[@]}" --head "$AWS_ENDPOINT_URL/books" && return
		[ "$role" != bucket ] || curl -s -m 5 -o /dev/null "${sign[@]}" -X PUT "$AWS_ENDPOINT_URL/books" || true
		sleep 1
	done
	echo "there is no bucket at $AWS_ENDPOINT_URL" >&2
	return 1
}

play_bucket() {
	mkdir -p "$WORK/weed"
	bucket &
	"$BIN/weed" server -dir "$WORK/weed" -ip "$HOST" -ip.bind "$listen" -master.telemetry=false -volume.max 200 -master.volumeSizeLimitMB 1024 \
		-s3 -s3.ip.bind "$listen" -s3.port 8333 -s3.port.grpc 8334 -s3.port.iceberg 0 -s3.localSocket "$WORK/s3.sock" -master.port 8335 -master.port.grpc 8336 \
		-volume.port 8337 -volume.port.grpc 8338 -filer.port 8339 -filer.port.grpc 8340 -filer.localSocket "$WORK/filer.sock"
}

node() {
	echo 250000 >/proc/$BASHPID/timerslack_ns # as the units in deploy/systemd do
	"$BIN/stet" "$@" --secret-file "$BIN/secret" --zone "zone$((index % ${ZONES:-3}))" --profile
}

# shellcheck disable=SC2086
play_store() {
	local archive=none
	if [ -n "${BUCKET:-}" ]; then
		bucket
		archive=s3://books/run
	fi
	node store --data "$WORK/store" --listen "$listen" --http "$listen:7402" --archive $archive --peers "$(addresses "$STORES" 7400)" --index "$index" ${STORE_FLAGS:-}
}

# shellcheck disable=SC2086
play_server() {
	node server --listen "$listen:7380" --stores "$(addresses "$STORES" 7400)" --tls-cert "$BIN/cert.pem" --tls-key "$BIN/key.pem" ${SERVER_FLAGS:-}
}

# play_load tries again if it fails before the run starts. The other shards wait meanwhile.
play_load() {
	local status
	STET_TOKEN=$("$BIN/stet" token --secret-file "$BIN/secret" --subject load --admin '*')
	export STET_TOKEN
	for try in 1 2 3; do
		rm -rf "$WORK/load" "$RESULTS/summary.json.gz"
		mkdir -p "$WORK/load"
		status=0
		"$BIN/stetlab" load books --servers "$(addresses "$SERVERS" 7380)" --store-http "$(addresses "$STORES" 7402)" \
			--secret-file "$BIN/secret" --tls-ca "$BIN/cert.pem" --data "$WORK/load" --prefix "${PREFIX:-run/}" --shard "$index/$(wc -w <<<"$LOADS")" \
			--patience 5m --summary "$RESULTS/summary.json.gz" "$@" || status=$?
		if [ $status = 0 ] || grep -q 'the run starts' "$RESULTS/load.log"; then break; fi
		echo "try $try has failed"
	done
	echo "ended with status $status"
}

# stop keeps the first and the last 256 kB of each log, which pack to a few percent of that.
stop() {
	for name in "$role" watch; do
		if running "$name"; then kill -KILL -- "-$(cat "$RESULTS/$name.pid")"; fi
		flock -w 60 "$RESULTS/$name.lock" rm -f "$RESULTS/$name.pid" "$RESULTS/$name.lock"
	done
	local log=$RESULTS/$role.log
	[ -e "$log" ] || return 0
	if [ "$(wc -c <"$log")" -le 524288 ]; then cat "$log"; else head -c 262144 "$log" && printf '\n[left out]\n' && tail -c 262144 "$log"; fi | gzip >>"$log.gz"
	rm "$log"
}

what=${1:-}
shift || true
if [ "$what" = keys ]; then
	[ -e "$BIN/secret" ] || "$BIN/stet" secret "$BIN/secret"
	names=$(for name in $SERVERS; do if [[ $name =~ ^[0-9.]+$ ]]; then echo "IP:$name"; else echo "DNS:$name"; fi; done | paste -sd,)
	exec openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 7 -subj /CN=stet -keyout "$BIN/key.pem" -out "$BIN/cert.pem" \
		-addext "subjectAltName=$names"
fi

role=
for list in "bucket:${BUCKET:-}" "store:$STORES" "server:$SERVERS" "load:$LOADS"; do
	found=$(place "${list#*:}")
	[ -n "$found" ] || continue
	[ -z "$role" ] || { echo "$HOST is both a $role and a ${list%%:*}" >&2 && exit 2; }
	role=${list%%:*} index=$found
done
[ -n "$role" ] || { echo "$HOST is in none of STORES, SERVERS, LOADS and BUCKET" >&2 && exit 2; }
mkdir -p "$WORK" "$RESULTS"
export AWS_ENDPOINT_URL=http://${BUCKET:-127.0.0.1}:8333 AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=secret AWS_EC2_METADATA_DISABLED=true

case $what in
start)
	ulimit -n "$(ulimit -Hn)"
	if [ "$role" = load ] && ! running load && [ -e "$RESULTS/load.log" ]; then mv "$RESULTS/load.log" "$RESULTS/load.earlier.log"; fi
	begin watch watch.txt "$here/watch.sh" "$role"
	begin "$role" "$role.log" "play_$role" "$@"
	;;
status)
	echo "$HOST, $role, $(running "$role" && echo running || echo stopped): $(tail -n 1 "$RESULTS/$role.log" | cut -c 1-140)"
	;;
wait)
	[ "$role" = load ] || exit 0
	until grep -F -m 1 -e "$1" "$RESULTS/load.log"; do
		running load || grep -q -F -e "$1" "$RESULTS/load.log" || { tail -n 3 "$RESULTS/load.log" | cut -c 1-300 && exit 1; }
		sleep 0.2
	done
	;;
profile)
	case $role in store) url=http://$HOST:7402 ;; server) url=https://$HOST:7380 ;; *) exit 0 ;; esac
	curl -s --cacert "$BIN/cert.pem" -o "$RESULTS/cpu.$EPOCHSECONDS.pprof" "$url/debug/pprof/profile?seconds=$1" >/dev/null 2>&1 &
	;;
stop)
	stop
	;;
*)
	echo "say keys, start, status, wait, profile or stop" >&2
	exit 2
	;;
esac
