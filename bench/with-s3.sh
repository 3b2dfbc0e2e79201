#!/bin/bash
# Runs a command beside a real S3 server on loopback: SeaweedFS, whose program weed must be on the PATH. The command gets the
# server's address and its key in AWS's variables, and an empty bucket named books. For its first 20 s, uploads to a versioned bucket wait.
#
#   PORT   the first of the eight that it uses (default: 18330)
set -eu
port=${PORT:-18330}
dir=$(mktemp -d)
export AWS_ENDPOINT_URL=http://127.0.0.1:$port AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=secret
export AWS_EC2_METADATA_DISABLED=true

weed server -dir "$dir" -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -volume.max 200 -master.volumeSizeLimitMB 1024 \
	-s3 -s3.port "$port" -s3.port.grpc $((port + 1)) -s3.port.iceberg 0 -s3.localSocket "$dir/s3.sock" \
	-master.port $((port + 2)) -master.port.grpc $((port + 3)) -volume.port $((port + 4)) -volume.port.grpc $((port + 5)) \
	-filer.port $((port + 6)) -filer.port.grpc $((port + 7)) -filer.localSocket "$dir/filer.sock" >"$dir/log" 2>&1 &
server=$!
trap 'kill -KILL $server; wait $server 2>/dev/null || true; rm -rf "$dir"' EXIT

curl -sf -o /dev/null --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 --user id:secret \
	-H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT "$AWS_ENDPOINT_URL/books" || { tail "$dir/log"; exit 1; }
"$@"
