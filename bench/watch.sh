#!/bin/bash
# Prints the time, a role and the kernel's counts of this machine's processor time each second, for stetlab load table: watch.sh ROLE
set -eu
export LC_ALL=C
while read -r _ ticks </proc/stat; do
	echo "$EPOCHREALTIME $1 $ticks"
	sleep 1
done
