#!/usr/bin/env bash
# Builds a copy of Go's compiler with check.go.txt added, and lists the places in Stet and its libraries that can meet GC1.
# Run it from the project's root. It takes some minutes. See journal/bugs/GC1.md.
set -euo pipefail
work=${WORK:-$(mktemp -d)} liveness=$(go env GOROOT)/src/cmd/compile/internal/liveness
sed 's/^\tlv\.epilogue()$/&; lv.reportDeadArrays()/' "$liveness/plive.go" >"$work/plive.go"
printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$liveness/plive.go" "$work/plive.go" \
	"$liveness/check.go" "$PWD/experiments/dead-arrays/check.go.txt" >"$work/overlay.json"
go build -overlay "$work/overlay.json" -o "$work/compile" cmd/compile
printf '#!/bin/sh\ncase $1 in */compile) shift; exec %s "$@" ;; esac\nexec "$@"\n' "$work/compile" >"$work/tool"
chmod +x "$work/tool"
for target in js/wasm:./web/wasm linux/arm64:./cmd/stet linux/amd64:./cmd/stet; do
	platform=${target%:*}
	echo "== $platform"
	GOCACHE=$work/cache CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
		go build -toolexec "$work/tool" -o /dev/null "${target#*:}" 2>&1 | grep -v '^#' | sort -u || true
done
