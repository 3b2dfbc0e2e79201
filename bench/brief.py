#!/usr/bin/env python3
"""Shortens the result lines of stetlab load, read from standard input, for comparing runs by eye."""
import json
import sys

WAITS = "local saved seen seen_live seen_stayed seen_others seen_full lag open catch_up dial"
FIGURES = """valid saved_per_s cuts lost late wrong doubled refused unsynced alarms server_cores store_cores load_cores server_mb
    store_mb store_disk_mb deliveries_per_s writes_per_edit connections stage_s drain_s check_s
    stolen_percent resent_percent machine_cores round_trip_ms"""

for line in sys.stdin:
    if not line.startswith("{"):
        continue
    result = json.loads(line)
    words = []
    for name in WAITS.split():
        wait = result.get(name + "_ms")
        if wait and wait["count"]:
            words.append(f"{name} {wait['p50']:.1f}/{wait['p99']:.1f}/{wait['p999']:.0f}/{wait['max']:.0f}")
    for name in FIGURES.split():
        if name in result:
            words.append(f"{name}={result[name]}")
    print("p50/p99/p99.9/max ms:", ", ".join(words))
