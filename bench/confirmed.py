#!/usr/bin/env python3
"""Stores imports, images and versions while you break the cluster, and then reads back each that was confirmed.

    STET_TOKEN=... bench/confirmed.py SECONDS URL...

The token must be an operator's. For TLS with your own certificate, set SSL_CERT_FILE. The exit status is 1 if anything is lost.
"""
import hashlib
import http.client
import json
import os
import random
import sys
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

WRITERS = 12
PNG = b"\x89PNG\r\n\x1a\n"


class Confirmed(NamedTuple):
    kind: str
    path: str  # that reads it back
    digest: str
    at: float


def digest(body: bytes) -> str:
    return hashlib.sha256(body).hexdigest()


def call(method: str, path: str, body: bytes | None = None, kind: str = "application/json") -> bytes:
    headers = {"Authorization": "Bearer " + os.environ["STET_TOKEN"], "Content-Type": kind}
    request = urllib.request.Request(f"{random.choice(sys.argv[2:])}/v1/manuscripts/{path}", body, headers, method=method)
    with urllib.request.urlopen(request, timeout=20) as answer:
        return answer.read()


def write(until: float) -> list[Confirmed]:
    """Never repeats a call, nor returns to a manuscript, since that could make up for a loss."""
    confirmed = []
    while time.time() < until:
        name = "confirmed-" + random.randbytes(8).hex()
        text = "\n\n".join(random.randbytes(40).hex(" ", 3) for _ in range(int(2000 ** random.random()))).encode() + b"\n"
        image = PNG + random.randbytes(int(1000 * 2000 ** random.random()))
        try:
            call("PUT", name + "/content", text, "text/markdown")
            confirmed.append(Confirmed("import", name + "/content", digest(text), time.time()))
            call("PUT", f"{name}/images/{digest(image)}", image, "image/png")
            confirmed.append(Confirmed("image", f"{name}/images/{digest(image)}", digest(image), time.time()))
            version = json.loads(call("POST", name + "/versions", b'{"name":"kept"}'))["id"]
            confirmed.append(Confirmed("version", f"{name}/versions/{version}/content", digest(text), time.time()))
        except (OSError, http.client.HTTPException) as error:
            print(f"{time.time():.1f} not confirmed: {error}", file=sys.stderr)
            time.sleep(0.5)
    return confirmed


def is_lost(file: Confirmed) -> bool:
    try:
        problem = None if digest(call("GET", file.path)) == file.digest else "it differs"
    except (OSError, http.client.HTTPException) as error:
        problem = str(error)
    if problem:
        print(f"lost: {file}: {problem}", file=sys.stderr)
    return bool(problem)


def main() -> None:
    with ThreadPoolExecutor(WRITERS) as pool:
        files = [file for some in pool.map(write, [time.time() + float(sys.argv[1])] * WRITERS) for file in some]
        lost = sum(pool.map(is_lost, files))
    print(json.dumps({"confirmed": Counter(file.kind for file in files), "lost": lost}))
    sys.exit(1 if lost or not files else 0)


if __name__ == "__main__":
    main()
