#!/usr/bin/env python3
"""Kills and pauses a server and a store node under the standard load, and prints the longest waits in ms.

    bench/failover.py --rate 80000 --cluster-cpus 0-13 --load-cpus 14-31 [-- OPTIONS FOR stet cluster]

Each fault shows the wait to be saved / until every co-editor has the edit. A store node's also shows when the last
takeover began + how long it took. "calm" is the longest wait to be saved before any fault, and "needless" counts the takeovers then.
"""
import argparse
import datetime
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PAUSE = 3
SECONDS = 42
FAULTS = [  # second, role, which of those, signal
    (14, "server", 0, signal.SIGSTOP),
    (20, "server", 1, signal.SIGKILL),
    (25, "store", 1, signal.SIGSTOP),
    (38, "store", 2, signal.SIGKILL),
]


def takeovers(data: Path) -> list[tuple[float, float]]:
    """Returns when each ended, and the seconds that it took."""
    logs = "".join(log.read_text() for log in data.glob("logs/*.log"))
    units = {"s": 1, "ms": 1e-3, "µs": 1e-6}
    found = re.findall(r"time=(\S+) .*took over.* in=([\d.]+)(\S+)", logs)
    return [(datetime.datetime.fromisoformat(at).timestamp(), float(took) * units[unit]) for at, took, unit in found]


def report(data: Path, start: float) -> None:
    timeline = [json.loads(line) for line in (data / "timeline").read_text().splitlines()]

    def longest(wait: str, first: int, last: int) -> float:
        return max(row.get(wait, {}).get("max", 0) for row in timeline if first < row["t"] <= last)

    calm, all_takeovers = FAULTS[0][0], takeovers(data)
    parts = [f"calm {longest('saved_ms', 4, calm):.0f}", f"needless {sum(0 < end - start < calm for end, _ in all_takeovers)}"]
    for second, role, _, sent in FAULTS:
        fault = "killed" if sent == signal.SIGKILL else "silent"
        part = f"{role} {fault} {longest('saved_ms', second, second + 4):.0f}/{longest('seen_stayed_ms', second, second + 5):.0f}"
        if caused := [(end - start - second, took) for end, took in all_takeovers if 0 < end - start - second < PAUSE - 0.5]:
            end, took = max(caused)
            part += f" ({1000 * (end - took):.0f}+{1000 * took:.0f})"
        parts.append(part)
    print("; ".join(parts))


def inject(data: Path, start: float, cluster: subprocess.Popen[bytes]) -> None:
    for second, role, which, sent in FAULTS:
        nodes = json.loads((data / "cluster.json").read_text())["nodes"]
        pid = [node["pid"] for node in nodes if node["role"] == role][which]
        time.sleep(max(0, start + second - time.time()))
        paused = cluster.pid if sent == signal.SIGKILL else pid  # the cluster would start the node again at once
        os.kill(paused, signal.SIGSTOP)
        try:
            os.kill(pid, sent)
            time.sleep(PAUSE)
        finally:
            os.kill(paused, signal.SIGCONT)


def run(args: argparse.Namespace, data: Path) -> int:
    def on(cpus: str | None) -> list[str]:
        return ["taskset", "-c", cpus] if cpus else []

    os.makedirs(f"{data}/archive", exist_ok=True)
    serve = f"{args.bin}/stet cluster --data {data} --servers {args.servers} --archive {data}/archive"
    play = (
        f"{args.bin}/stetlab load --cluster {data}/cluster.json --timeline {data}/timeline --light 1 --patience 30s "
        f"--laptops {args.rate * 3 // 8} --docs {args.rate // 8} --rate {args.rate} --duration {SECONDS}s"
    )
    progress = data / "progress"
    cluster = subprocess.Popen(on(args.cluster_cpus) + serve.split() + args.options, stderr=subprocess.DEVNULL)
    with progress.open("w") as out:
        load = subprocess.Popen(on(args.load_cpus) + play.split(), stdout=out, stderr=out)
    try:
        while load.poll() is None and " 1 s " not in progress.read_text():
            time.sleep(0.02)
        start = time.time() - 0.9
        if load.poll() is None:
            inject(data, start, cluster)
        if load.wait() != 0:
            print(progress.read_text()[-1000:])
        report(data, start)
        return load.returncode
    finally:
        for process in load, cluster:
            process.terminate()
            process.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", default="bin", help="where stet and stetlab are")
    parser.add_argument("--rate", type=int, default=32000, help="edits a second")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--cluster-cpus")
    parser.add_argument("--load-cpus")
    parser.add_argument("--data", type=Path, help="an empty directory, in which the logs and the timeline stay")
    parser.add_argument("options", nargs="*")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        return run(args, args.data or Path(scratch))


if __name__ == "__main__":
    sys.exit(main())
