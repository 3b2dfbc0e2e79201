#!/usr/bin/env python3
"""Prints the result line of one run of bench/machine.sh, with what the machines' own counters add to it.

Usage: report.py STETLAB DIRECTORY...     the directories hold the machines' RESULTS, and the first gets the timeline

stolen_percent is the time for which a host kept a virtual machine waiting, as a share of the time that it ran.
machine_cores is all that a machine used, its kernel and network included.
round_trip_ms is the time to connect from the load's machines to the servers, before the run.
"""
import json
import os
import pathlib
import statistics
import subprocess
import sys

stetlab, directories = sys.argv[1], [pathlib.Path(d) for d in sys.argv[2:]]


def files(pattern: str) -> list[pathlib.Path]:
    return sorted(f for d in directories for f in d.rglob(pattern))


def used(log: pathlib.Path, start: float, end: float) -> dict[str, float] | None:
    """Returns what one machine's counters rose by between two times."""
    lines = log.read_text().splitlines()
    samples = [lines[i:i + 3] for i in range(0, len(lines) - 2, 3) if start <= float(lines[i]) <= end]
    if len(samples) < 2:
        return None
    first, last = samples[0], samples[-1]

    def rise(line: int) -> list[int]:
        return [int(b) - int(a) for a, b in zip(first[line].split()[1:], last[line].split()[1:])]

    user, nice, system, _, _, irq, softirq, stolen = rise(1)[:8]
    busy = user + nice + system + irq + softirq
    sent, resent = rise(2)[10:12]
    return {
        "stolen_percent": 100 * stolen / max(busy, 1),
        "resent_percent": 100 * resent / max(sent, 1),
        "machine_cores": busy / os.sysconf("SC_CLK_TCK") / (float(last[0]) - float(first[0])),
    }


summaries = files("*.summary.json")
merge = [stetlab, "load", "merge", "--timeline", directories[0] / "timeline.jsonl", *summaries]
merged = subprocess.run(merge, stdout=subprocess.PIPE, text=True)
result = json.loads(merged.stdout)
start = json.loads(summaries[0].read_text())["highest"]["start_unix_s"]
machines = [used(log, start, start + result["seconds"]) for log in files("*.counters.log")]
machines = [machine for machine in machines if machine]  # one may have been down
for name in machines[0]:
    values = [machine[name] for machine in machines]
    result[name] = {"median": round(statistics.median(values), 2), "max": round(max(values), 2)}
trips = [1000 * float(trip) for log in files("*.trips.log") for trip in log.read_text().split()]
if trips:
    result["round_trip_ms"] = round(statistics.median(trips), 1)
print(json.dumps(result, separators=(",", ":")))
sys.exit(merged.returncode)
