#!/bin/bash
# Plays one machine's part in a run of stetlab load books across several; books.md has the steps.
#
#   books-machine.sh keys              makes the secret and the certificate in BIN, which then goes to every machine
#   books-machine.sh store OPTIONS     starts a store node in the background, on the data that it had before
#   books-machine.sh servers OPTIONS   starts this machine's editing servers likewise
#   books-machine.sh load OPTIONS      plays this machine's shard
#
#   STORES, SERVERS, LOADS   the machines in each role, with spaces between
#   PER_MACHINE              editing servers on each of SERVERS (default: 1); each needs a file for each of its laptops
#   HOST, ZONE               this machine, and where it is
#   BIN, WORK, RESULTS       directories: with stet and stetlab; for the data; for logs and figures
set -eu
ports=$(seq 7380 $((7379 + ${PER_MACHINE:-1})))

# place prints where this machine is in a list, from 0.
place() { tr ' ' '\n' <<<"$1" | awk -v host="$HOST" '$0 == host { print NR - 1 }'; }

# addresses prints each of some names with each of some ports, and commas between.
addresses() { for name in $1; do for port in $2; do echo "$name:$port"; done; done | paste -sd,; }

# node starts a node in the background, given its log's name.
node() {
	local log=$RESULTS/$HOST.$1.log
	shift
	echo 250000 >/proc/$$/timerslack_ns # as the units in deploy/systemd do
	"$BIN/stet" "$@" --secret-file "$BIN/secret" --zone "$ZONE" --profile >>"$log" 2>&1 &
}

ulimit -n "$(ulimit -Hn)"
part=$1
shift
case $part in
keys)
	[ -e "$BIN/secret" ] || "$BIN/stet" secret "$BIN/secret"
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 7 -subj /CN=stet -keyout "$BIN/key.pem" -out "$BIN/cert.pem" \
		-addext "subjectAltName=DNS:${SERVERS// /,DNS:}"
	;;
store)
	node store store --data "$WORK/store" --listen 0.0.0.0 --http :7402 --archive none --peers "$(addresses "$STORES" 7400)" --index "$(place "$STORES")" "$@"
	;;
servers)
	for port in $ports; do
		node "server$port" server --listen ":$port" --stores "$(addresses "$STORES" 7400)" --tls-cert "$BIN/cert.pem" --tls-key "$BIN/key.pem" "$@"
	done
	;;
load)
	STET_TOKEN=$("$BIN/stet" token --secret-file "$BIN/secret" --subject load --admin '*') \
		"$BIN/stetlab" load books --servers "$(addresses "$SERVERS" "$ports")" --store-http "$(addresses "$STORES" 7402)" \
		--secret-file "$BIN/secret" --tls-ca "$BIN/cert.pem" --data "$WORK" --prefix run/ --shard "$(place "$LOADS")/$(wc -w <<<"$LOADS")" \
		--summary "$RESULTS/$HOST.summary.json" "$@" >"$RESULTS/$HOST.load.log" 2>&1
	;;
*)
	echo "the part must be keys, store, servers or load" >&2
	exit 2
	;;
esac
