#!/usr/bin/env python3
"""Shortens the result lines of stetlab load, read from standard input, for comparing runs by eye."""
import json
import sys

for line in sys.stdin:
    if not line.startswith("{"):
        continue
    r = json.loads(line)
    words = []
    for key in "local saved seen seen_live seen_others seen_busiest lag open catch_up".split():
        if w := r.get(key + "_ms"):
            words.append(f"{key} {w['p50']:.0f}/{w['p99']:.0f}/{w['p999']:.0f}/{w['max']:.0f}")
    for key in """saved_per_s cuts lost wrong doubled refused unsynced server_cores store_cores load_cores server_mb
            store_disk_mb deliveries_per_s connections stage_s drain_s""".split():
        words.append(f"{key}={r.get(key)}")
    print("p50/p99/p99.9/max ms:", ", ".join(words))
