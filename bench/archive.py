#!/usr/bin/env python3
"""Measures the archive on real processes, and prints a line of JSON for each figure.

  archive.py cost               a load with and without an archive, in turns
  archive.py idle               the same, with no load
  archive.py library            the first upload of a library beside 1,000 edits/s; a takeover; and a restore

The archive is a directory, or a bucket under bench/with-s3.sh. It needs stet, stetlab and multiply in BIN (default: bin).
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from typing import Any

BIN = os.environ.get("BIN", "bin")
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def say(what: str, **figures: object) -> None:
    print(json.dumps({"what": what} | {k: round(v, 2) if isinstance(v, float) else v for k, v in figures.items()}), flush=True)


def stet(*args: str) -> str:
    result = subprocess.run([f"{BIN}/stet", *args], capture_output=True, text=True, check=False)
    if result.returncode:
        raise SystemExit(result.stderr[-2000:])
    return result.stdout.strip()


def get(address: str, path: str) -> str:
    try:
        with web.open(f"http://{address}/{path}", timeout=5) as answer:
            return answer.read().decode()
    except OSError:
        return ""


def seconds_until(is_done: Callable[[], object]) -> float:
    began = time.time()
    while not is_done():
        time.sleep(0.2)
    return time.time() - began


class Cluster:
    """Store nodes and two editing servers on loopback, with their data in a directory."""

    def __init__(self, options: argparse.Namespace, work: str) -> None:
        self.options, self.work, self.secret = options, work, f"{work}/secret"
        addresses = (f"127.0.0.1:{port}" for port in range(options.port, options.port + 100, 2))
        self.peers, self.monitors, self.servers = ([next(addresses) for _ in range(n)] for n in (options.stores, options.stores, 2))
        self.direct = ["--stores", ",".join(self.peers), "--secret-file", self.secret]
        self.archive = f"s3://books/{os.path.basename(work)}" if options.s3 else f"{work}/archive"
        self.running: list[subprocess.Popen[bytes]] = []
        stet("secret", self.secret)
        self.token = stet("token", "--secret-file", self.secret, "--subject", "bench", "--admin", "*")

    def spawn(self, *args: str) -> None:
        with open(f"{self.work}/log", "a") as log:
            self.running.append(subprocess.Popen([f"{BIN}/stet", *args, "--profile"], stderr=log))

    def start_stores(self, archived: bool) -> None:
        flags = ["--partitions", str(self.options.partitions), *self.options.store_flags.split()] + ["--archive", self.archive if archived else "none"]
        if archived and not self.options.s3:
            os.makedirs(self.archive, exist_ok=True)
        for i, monitor in enumerate(self.monitors):
            place = ["--data", f"{self.work}/stores/{i}", "--peers", ",".join(self.peers), "--index", str(i), "--http", monitor]
            self.spawn("store", "--secret-file", self.secret, *place, *flags)

    def start(self, archived: bool) -> None:
        self.start_stores(archived)
        for server in self.servers:
            self.spawn("server", *self.direct, "--listen", server)
        seconds_until(lambda: all(get(node, "readyz") for node in self.monitors + self.servers))

    def stop(self, losing_disks: bool = False) -> None:
        for process in self.running:
            process.kill()
        while self.running:
            self.running.pop().wait()
        if losing_disks:
            shutil.rmtree(f"{self.work}/stores")

    def metric(self, name: str) -> list[float]:
        """Its value on each store node that has one."""
        lines = [line.split() for node in self.monitors for line in get(node, "metrics").splitlines()]
        return [float(line[1]) for line in lines if line[0] == name]

    def totals(self) -> list[float]:
        return [sum(self.metric(name)) for name in ("process_cpu_seconds_total", "stet_archive_written_bytes_total", "stet_archive_requests_total")]

    def lag(self) -> float:
        return max(self.metric("stet_archive_lag_seconds"), default=0)

    def watch(self, seconds: float) -> dict[str, float]:
        """What the store nodes use a second, over some time."""
        began, before, lags = time.time(), self.totals(), [0.0]
        while time.time() < began + seconds:
            time.sleep(0.7)
            lags.append(self.lag())
        cores, uploaded, requests = ((b - a) / (time.time() - began) for a, b in zip(before, self.totals(), strict=True))
        return {"store_cores": cores, "uploaded_kb": uploaded / 1e3, "requests": requests, "longest_lag": max(lags)}

    @contextlib.contextmanager
    def load(self, *args: str) -> Iterator[dict[str, Any]]:
        """Types during the block. Its figures are in the dictionary afterwards."""
        command = [f"{BIN}/stetlab", "load", "--servers", ",".join(self.servers), "--store-http", ",".join(self.monitors), "--token", self.token]
        command += ["--secret-file", self.secret, "--data", self.work, "--prefix", f"{time.time_ns()}/", "--duration", "1h", "--piped", *args]
        figures: dict[str, Any] = {}
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as load:
            assert load.stdin and load.stdout
            load.stdout.readline()
            yield figures
            load.stdin.close()
            result = json.loads(load.stdout.readlines()[-1])
        figures.update(p50=result["seen_live_ms"]["p50"], p99=result["seen_live_ms"]["p99"], valid=result["valid"], failed=load.returncode != 0)
        figures.update({key: value for key, value in result.items() if key.endswith("cores")})


@contextlib.contextmanager
def new_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="stet-archive-") as work:
        cluster = Cluster(options, work)
        try:
            yield cluster
        finally:
            cluster.stop()


def compare(options: argparse.Namespace) -> None:
    for archived in [False, True] * options.pairs:
        with new_cluster(options) as c:
            c.start(archived)
            with c.load(*options.load.split()) if options.what == "cost" else contextlib.nullcontext({}) as waits:
                time.sleep(5)
                used = c.watch(options.seconds)
            say(options.what, archived=archived, **waits | used)


def fill(c: Cluster) -> None:
    """Fills the stores with copies of manuscripts that real laptops have written."""
    c.start(archived=False)
    models = "--laptops 4 --docs 4 --full 1 --age 0" if c.options.books else "--laptops 2 --docs 1 --stored 1000 --full 0"
    with c.load(*models.split(), "--rate", "20", "--away", "0", "--open-rate", "0"):
        time.sleep(1)
    stet("backup", f"{c.work}/models", *c.direct)
    c.stop(losing_disks=True)
    c.start_stores(archived=False)
    sizes = ["-manuscripts", str(c.options.manuscripts), "-images", str(c.options.images)]
    with open(f"{c.work}/models") as backup, subprocess.Popen([f"{BIN}/multiply", *sizes], stdin=backup, stdout=subprocess.PIPE) as copies:
        subprocess.run([f"{BIN}/stet", "restore", "-", "--no-revocations", "--recovery", "0", *c.direct], stdin=copies.stdout, capture_output=True, check=True)
    c.stop()


def library(options: argparse.Namespace) -> None:
    typing = "--laptops 300 --docs 100 --rate 1000 --full 0 --open-rate 0".split()
    with new_cluster(options) as c:
        fill(c)
        c.start(archived=False)
        with c.load(*typing) as waits:
            time.sleep(15)
        say("with no archive", **waits, memory_mb=max(c.metric("process_resident_memory_bytes")) / 1e6)
        c.stop()

        c.start(archived=True)
        began, memory = time.time(), [0.0]
        with c.load(*typing) as waits:
            while time.time() < began + 5 or c.lag() > 3:
                memory += c.metric("process_resident_memory_bytes")
                time.sleep(0.5)
            seconds, (_, uploaded, requests) = time.time() - began, c.totals()
        say("first upload", seconds=seconds, mb=uploaded / 1e6, requests=requests, **waits, memory_mb=max(memory) / 1e6)

        c.stop()
        c.start(archived=True)
        time.sleep(5)
        _, uploaded, requests = c.totals()
        say("5 s after every partition was taken over", mb=uploaded / 1e6, requests=requests, lag=c.lag())

        c.stop(losing_disks=True)
        c.start_stores(archived=True)
        began = time.time()
        restored = json.loads(stet("restore", c.archive, "--take-over", "--json", *c.direct))
        say("restore", seconds=time.time() - began, mb=restored["bytes"] / 1e6, manuscripts=restored["manuscripts"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["cost", "idle", "library"])
    parser.add_argument("--load", default="--laptops 7500 --docs 2500 --rate 20000", help="options for stetlab load")
    parser.add_argument("--s3", action="store_true", help="archive to the bucket of bench/with-s3.sh")
    parser.add_argument("--books", action="store_true", help="the library's manuscripts are full-size")
    parser.add_argument("--store-flags", default="")
    numbers = {"stores": 3, "partitions": 12, "port": 6400, "pairs": 3, "seconds": 40, "manuscripts": 100_000, "images": 0}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))  # so that the nodes are stopped
    (library if options.what == "library" else compare)(options)


if __name__ == "__main__":
    main()
