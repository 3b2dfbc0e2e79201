#!/bin/sh
# Makes sure that the tests have a browser. CHROMIUM may name one.
set -e
[ -n "$CHROMIUM" ] && exit
for name in chromium chromium-browser google-chrome; do
	command -v $name >/dev/null && exit
done
if [ "$(id -u)" != 0 ] || ! command -v apt-get >/dev/null; then
	echo "The browser tests need Chromium: install it, or set CHROMIUM to the path of it or of Chrome." >&2
	exit 1
fi
apt-get update -qq
DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends chromium >/dev/null
