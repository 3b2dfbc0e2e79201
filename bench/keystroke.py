#!/usr/bin/env python3
"""Times a keystroke, and counts the processor time that it costs, with the cluster and the laptops on cores of their own.

    bench/keystroke.py --rate 32000 --servers 3 --cores 14 OLD/bin bin

Each argument is a directory with stet and stetlab, and may go on with options for the nodes: 'bin --linger 4ms'.
Each gets a fresh cluster under the standard load, without its full-size manuscripts, and prints one line.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

WARM_UP = 4  # seconds that are left out of the cost


def on(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def run(build: str, args: argparse.Namespace, data: Path) -> bool:
    binaries, *options = build.split()
    cores = sorted(os.sched_getaffinity(0))
    nodes = on(cores[: args.cores], f"{binaries}/stet", "cluster", "--data", data, "--servers", args.servers, "--", *options)
    load = on(cores[args.cores :], f"{binaries}/stetlab", "load", "--cluster", data / "cluster.json", "--data", data)
    load += f"--rate {args.rate} --laptops {args.rate * 3 // 8} --docs {args.rate // 8} --duration {args.seconds}s".split()
    load += ["--light", "1", "--full", "0", "--timeline", str(data / "timeline"), *args.load.split()]
    with subprocess.Popen(nodes, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
        try:
            with (data / "progress").open("w") as progress:
                done = subprocess.run(load, stdout=subprocess.PIPE, stderr=progress, text=True, check=False)
        finally:
            cluster.terminate()
    if done.returncode != 0:
        print(build, "failed:", (data / "progress").read_text()[-500:], done.stdout[-500:])
        return False

    result = json.loads(done.stdout.splitlines()[-1])
    timeline = {second["t"]: second for second in map(json.loads, (data / "timeline").read_text().splitlines())}
    last = args.seconds - 1

    def cost(role: str) -> float:
        spent: float = timeline[last][f"{role}_cpu_s"] - timeline[WARM_UP][f"{role}_cpu_s"]
        return spent * 1e6 / (last - WARM_UP) / int(args.rate)

    waits = [(name, result[f"{name}_ms"]) for name in ("seen", "seen_live", "seen_others", "saved", "lag")]
    print(
        f"{build}:",
        *(f"{name} {wait['p50']:.1f}/{wait['p99']:.1f}" for name, wait in waits),
        f"ms; {cost('server'):.1f}+{cost('store'):.1f} us; {result['writes_per_edit']} writes; {result['server_mb']:.0f} MB",
        flush=True,
    )
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+")
    parser.add_argument("--rate", type=int, default=4000, help="edits a second")
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--cores", type=int, default=4, help="for the cluster; the laptops get the others")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--load", default="", help="more options for stetlab load")
    args = parser.parse_args()
    for build in args.builds:
        with tempfile.TemporaryDirectory(prefix="stet-keystroke.") as data:
            if not run(build, args, Path(data)):
                sys.exit(1)


if __name__ == "__main__":
    main()
