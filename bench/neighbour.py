#!/usr/bin/env python3
"""Prints a timed script of a bad neighbour: huge pastes, select-all formatting and mass deletion on one manuscript."""
import json
import random

random.seed(1)
words = ["".join(random.choices("etaoinshrdlu", k=random.randint(2, 9))) for _ in range(5000)]
prose = lambda n: " ".join(random.choices(words, k=n // 6))[:n]
step = lambda t, op, by="ann", **more: print(json.dumps({"t": t, "op": op, "by": by, "doc": "neighbour", **more}))

step(-2, "insert", at=0, text=prose(600_000))
for reader in "ben", "cho", "dev":
    step(-1, "online", by=reader)
for t in range(0, 20_000, 4000):
    step(t + 1000, "insert", at=1000, text=prose(3_000_000))
    step(t + 2000, "mark", at=0, len=10_000_000, type="bold")
    step(t + 2500, "unmark", at=0, len=10_000_000, type="bold")
    step(t + 3000, "delete", at=1000, len=3_000_000)
