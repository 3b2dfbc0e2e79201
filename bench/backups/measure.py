#!/usr/bin/env python3
"""Backs up a large library on three store nodes and a server, while 300 laptops type 1,000 edits a second.

It prints a line of JSON for each step, and fails if a backup disturbs the service or takes too long. Run it from the project's root.
"""
import argparse
import concurrent.futures
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import Any

STEPS = ["fill", "backup", "pins", "restore", "backup"]
LIMITS = {"seconds": 300, "takeovers": 0, "peak_mb": 1500, "p99_ms": 50}
MODELS = 2000  # manuscripts that real laptops write; the rest are copies
STET = "bin/stet"
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    def __init__(self, folder: str, port: int, store_flags: list[str]) -> None:
        self.folder, self.secret = folder, f"{folder}/secret"
        if not os.path.exists(self.secret):
            subprocess.run([STET, "secret", self.secret], check=True, capture_output=True)
        self.token = subprocess.check_output([STET, "token", "--secret-file", self.secret, "--subject", "ops", "--admin", "*"], text=True).strip()
        peers = ",".join(f"127.0.0.1:{port + 2 * i}" for i in range(3))
        self.direct = ["--stores", peers, "--secret-file", self.secret]
        self.stores, self.server = [f"127.0.0.1:{port + 10 + i}" for i in range(3)], f"127.0.0.1:{port + 20}"
        self.commands = {
            address: ["store", "--secret-file", self.secret, "--data", f"{folder}/store{i}", "--peers", peers, "--index", str(i), "--http", address, "--archive", "none", *store_flags]
            for i, address in enumerate(self.stores)
        }
        self.commands[self.server] = ["server", *self.direct, "--listen", self.server]
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, addresses: list[str]) -> None:
        for address in addresses:
            with open(f"{self.folder}/{address}.log", "a") as log:
                self.nodes[address] = subprocess.Popen([STET, *self.commands[address], "--profile"], stdout=log, stderr=log)

    def await_ready(self) -> None:
        deadline = time.time() + 300
        for address, node in self.nodes.items():
            while True:
                try:
                    self.request(address, "readyz")
                    break
                except OSError:
                    if time.time() > deadline or node.poll() is not None:
                        raise
                    time.sleep(0.1)

    def stop(self) -> None:
        for node in self.nodes.values():
            node.kill()
            node.wait()

    def request(self, address: str, path: str, method: str = "GET") -> str:
        request = urllib.request.Request(f"http://{address}/{path}", headers={"Authorization": "Bearer " + self.token}, method=method)
        with web.open(request, timeout=300) as answer:
            return str(answer.read().decode())

    def total(self, metric: str) -> int:
        lines = [line for address in self.stores for line in self.request(address, "metrics").splitlines()]
        return round(sum(float(line.split()[-1]) for line in lines if line.startswith(metric)))

    def take_peak_mb(self) -> int:
        """Returns the most memory that any node has had since the last call."""
        peaks = []
        for node in self.nodes.values():
            with open(f"/proc/{node.pid}/status") as status, open(f"/proc/{node.pid}/clear_refs", "w") as reset:
                peaks += [int(line.split()[1]) * 1024 // 10**6 for line in status if line.startswith("VmHWM")]
                reset.write("5")
        return max(peaks)

    def stet(self, *args: str) -> subprocess.Popen[bytes]:
        env = dict(os.environ, STET_SERVER=f"http://{self.server}", STET_TOKEN=self.token)
        return subprocess.Popen([STET, *args], env=env, stdout=subprocess.DEVNULL)

    def load(self, options: str) -> subprocess.Popen[str]:
        """Starts laptops, which check every manuscript at their end."""
        common = ["--servers", self.server, "--token", self.token, "--secret-file", self.secret, "--data", self.folder]
        options += " --piped --quiet --full 0 --away 0 --open-rate 0"
        return subprocess.Popen([STET + "lab", "load", *common, *options.split()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def finish(process: subprocess.Popen[Any]) -> None:
    if process.wait() != 0:
        sys.exit("a command has failed")


def fill(c: Cluster, size: int) -> dict[str, float]:
    load = c.load(f"--prefix model --laptops 1 --docs 1 --stored {MODELS} --rate 1 --duration 1s")
    assert load.stdout
    load.stdout.read()
    finish(load)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda i: c.request(c.server, f"v1/manuscripts/model{i}/cut", "POST"), range(MODELS)))
    subprocess.run(["go", "run", "./bench/backups", *c.direct, "--copies", str(size)], check=True)
    return {"manuscripts": size}


def backup(c: Cluster, _: int) -> dict[str, float]:
    with c.load("--laptops 300 --docs 100 --rate 1000 --light 1 --absent 0 --duration 1h") as load:
        assert load.stdout
        load.stdout.readline()  # the typing has begun
        time.sleep(3)
        c.take_peak_mb()
        began, takeovers, loaded = time.time(), c.total("stet_takeovers_total"), [c.total("stet_open_manuscripts")]
        command = c.stet("backup", f"{c.folder}/backup.stet")
        while command.poll() is None:
            time.sleep(1)
            loaded.append(c.total("stet_open_manuscripts"))
        finish(command)
        found = {"seconds": time.time() - began, "takeovers": c.total("stet_takeovers_total") - takeovers, "peak_mb": c.take_peak_mb()}
        saved = json.loads(load.communicate()[0].splitlines()[-1])["saved_ms"]
    finish(load)
    return {**found, "loaded_before": loaded[0], "most_loaded": max(loaded), "p99_ms": saved["p99"], "longest_ms": saved["max"]}


def pins(c: Cluster, _: int) -> dict[str, float]:
    finish(c.stet("pins"))
    return {}


def restore(c: Cluster, _: int) -> dict[str, float]:
    c.stop()
    for i in range(len(c.stores)):
        shutil.rmtree(f"{c.folder}/store{i}")
    c.start(c.stores)
    finish(c.stet("restore", f"{c.folder}/backup.stet", "--no-revocations", *c.direct))
    c.start([c.server])
    c.await_ready()
    return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("manuscripts", type=int)
    parser.add_argument("steps", nargs="*", default=STEPS, help=" ".join(STEPS) + ", by default")
    parser.add_argument("--keep", metavar="FOLDER", help="keep the cluster there, for more steps later")
    parser.add_argument("--port", type=int, default=23000, help="the first of 21")
    parser.add_argument("--store-flags", default="")
    options = parser.parse_args()
    folder = options.keep or tempfile.mkdtemp(prefix="stet-backups.")
    os.makedirs(folder, exist_ok=True)
    c, missed = Cluster(folder, options.port, options.store_flags.split()), []
    try:
        c.start([*c.stores, c.server])
        c.await_ready()
        for step in options.steps:
            began = time.time()
            found = {"fill": fill, "backup": backup, "pins": pins, "restore": restore}[step](c, options.manuscripts)
            found.setdefault("seconds", time.time() - began)
            print(json.dumps({"step": step, **{name: round(value, 1) for name, value in found.items()}}), flush=True)
            missed += [f"{name} is over {most}" for name, most in LIMITS.items() if step == "backup" and found[name] > most]
    finally:
        c.stop()
        if not options.keep:
            shutil.rmtree(folder)
    sys.exit("; ".join(missed) or None)


if __name__ == "__main__":
    main()
