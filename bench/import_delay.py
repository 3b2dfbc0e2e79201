#!/usr/bin/env python3
"""Measures how long huge imports delay the other manuscripts of their partition. Usage: bench/import_delay.py [STET]

It starts three stores with one partition, and two servers. While one server imports, the other is asked about a second
manuscript, again and again. The owner answers that only with a commit, so it waits just as a keystroke does.
"""
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

random.seed(1)
WORDS = ["".join(random.choices("etaoinshrdlu", k=random.randint(2, 9))) for _ in range(5000)]


def book(characters: int) -> list[str]:
    return [" ".join(random.choices(WORDS, k=46)) for _ in range(characters // 300)]


def revised(paragraphs: list[str], every: int) -> list[str]:
    return [" ".join(w + "x" if i % every == 0 else w for i, w in enumerate(p.split())) for p in paragraphs]


def measure(servers: list[str], token: str) -> None:
    def call(server: int, method: str, path: str, body: bytes | None = None) -> None:
        url = f"http://{servers[server]}/v1/manuscripts/{path}"
        urllib.request.urlopen(urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"}, method=method)).read()

    def row(label: str, name: str, paragraphs: list[str]) -> None:
        body = json.dumps([{"insert": "\n".join(paragraphs)}]).encode()
        done: list[bool] = []
        path = f"{name}/content?format=delta&force=true"
        importing = threading.Thread(target=lambda: done.append(call(0, "PUT", path, body) is None))
        began, waits = time.monotonic(), []
        importing.start()
        while importing.is_alive():
            asked = time.monotonic()
            call(1, "GET", "other")
            waits.append(1000 * (time.monotonic() - asked))
            time.sleep(0.005)
        waits.sort()
        took = f"{time.monotonic() - began:.1f}" if done else "failed"
        print(f"| {label} | {took} | {waits[len(waits) // 2]:.0f} | {waits[-1]:.0f} |", flush=True)

    call(1, "PUT", "other")
    print("| import | seconds | median wait, ms | longest wait, ms |\n| --- | --: | --: | --: |")
    novel = book(2_000_000)
    row("2 million new characters", "novel", novel)
    row("every fifth word of those changed", "novel", revised(novel, 5))
    row("16 million new characters", "largest", book(16_000_000))


with tempfile.TemporaryDirectory() as data:
    stet = sys.argv[1] if len(sys.argv) > 1 else "bin/stet"
    cluster = subprocess.Popen([stet, "cluster", "--data", data, "--servers", "2", "--partitions", "1"], stdout=subprocess.DEVNULL)
    try:
        ready = Path(data, "cluster.json")
        while not ready.exists() and cluster.poll() is None:
            time.sleep(0.1)
        about = json.loads(ready.read_text())
        measure(about["servers"], about["token"])
    finally:
        cluster.terminate()
        cluster.wait()
