#!/bin/bash
# Prints the time, a role, the kernel's counts of this machine's processor time and the sectors written to its disks each second,
# for stetlab load table: watch.sh ROLE
set -eu
export LC_ALL=C
shopt -s nullglob
while read -r _ ticks </proc/stat; do
	sectors=0
	for device in /sys/block/*/device; do # real ones, and not those that pass their writes on
		read -r _ _ _ _ _ _ written _ <"${device%device}stat" && sectors=$((sectors + written))
	done
	echo "$EPOCHREALTIME $1 $ticks $sectors"
	sleep 1
done
