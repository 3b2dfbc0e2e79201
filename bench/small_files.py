#!/usr/bin/env python3
"""Times small imports and exports over HTTP, for each of some binaries, which may be of any release.

Usage: bench/small_files.py STET... It prints the first request's milliseconds, and the median of 40, with and without pauses.
"""
import http.client
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TEXT = "# Title\n\n" + "".join(f"Paragraph {i} has **some** words in it, and a few *more* after those.\n\n" for i in range(20))


def measure(port: int, token: str, pause: float) -> dict[str, list[float]]:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    waits: dict[str, list[float]] = {}

    def call(label: str, path: str, body: str | None = None) -> str:
        time.sleep(pause)
        began = time.perf_counter()
        connection.request("PUT" if body else "GET", f"/v1/manuscripts/{path}", body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        answer = response.read().decode()
        waits.setdefault(label, []).append(1000 * (time.perf_counter() - began))
        assert response.status < 300, answer
        return answer

    for i in range(40):
        path = f"book{i}/content?force=true&format="
        call("new", path + "markdown", TEXT)
        assert TEXT.strip() in call("Markdown", path + "markdown")
        call("changed", path + "markdown", TEXT.replace("7 has", "7 had"))
        assert "Paragraph 17 had <strong>some</strong>" in call("HTML", path + "html")
    return waits


def run(stet: str, pause: float) -> None:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    with tempfile.TemporaryDirectory() as data:
        command = [stet, "serve", "--data", data, "--listen", f"127.0.0.1:{port}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
            try:
                time.sleep(3)  # so that starting is no part of the first request
                waits = measure(port, Path(data, "token").read_text().strip(), pause)
            finally:
                server.terminate()
    print(stet, f"pause {1000 * pause:.0f}:", ", ".join(f"{k} {v[0]:.0f}/{statistics.median(v):.1f}" for k, v in waits.items()))


for seconds in (0, 0.03):
    for binary in sys.argv[1:]:
        run(binary, seconds)
