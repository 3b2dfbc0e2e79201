#!/usr/bin/env python3
"""Draws the JSON lines of stetlab load as an SVG, with nothing but the standard library.

    plot.py footprint pinned.jsonl settled.jsonl off.jsonl > footprint.svg
    plot.py timeline timeline.jsonl > waits.svg
    plot.py fleet pinned.jsonl [settled.jsonl] > fleet.svg
    plot.py fleet-brief pinned.jsonl > fleet.svg        (its first three charts)
    plot.py cuts *.log > cuts.svg        (of servers with --log-cuts)
"""
import json
import math
import pathlib
import sys
from collections.abc import Iterator, Sequence
from typing import Any

Point = tuple[float, float]
Series = tuple[str, str, bool, Sequence[Point]]  # its label, its colour, whether it is faint, and its points
Row = dict[str, Any]
Runs = dict[str, list[Row]]

WIDTH, HEIGHT, LEFT, RIGHT = 760, 280, 60, 150
COLOURS = ["#1b6ca8", "#d9730d", "#777777", "#2f8f5b"]


def panel(
    top: int, title: str, x_label: str, series: Sequence[Series], rules: Sequence[float] = (), shaded: Sequence[Point] = (), linear: bool = False
) -> None:
    """One chart, with a logarithmic y axis by default."""
    series = [(*s[:3], [p for p in s[3] if p[1] > 0]) for s in series]
    xs, ys = zip(*(p for s in series for p in s[3]))
    low, high = min([*ys, *rules]) / 1.2, max([*ys, *rules]) * 1.2
    x = lambda v: LEFT + v / max(xs) * (WIDTH - LEFT - RIGHT)
    y = lambda v: top + HEIGHT - 45 - math.log(v / low) / math.log(high / low) * (HEIGHT - 75)
    if linear:
        low, y = 0, lambda v: top + HEIGHT - 45 - v / high * (HEIGHT - 75)
    for a, b in shaded:
        print(f'<rect x="{x(a):.1f}" y="{top + 30}" width="{x(min(b, max(xs))) - x(a):.1f}" height="{HEIGHT - 75}" fill="#fbf0ea"/>' if a < max(xs) else "", end="")
    line = lambda v, style: f'<path d="M{LEFT} {y(v):.1f}H{WIDTH - RIGHT}" {style}/>'
    print(f'<text x="{LEFT}" y="{top + 20}" font-weight="bold">{title}</text>')
    print(f'<text x="{x(max(xs) / 2):.0f}" y="{top + HEIGHT - 10}" text-anchor="middle">{x_label}</text>')
    steps = [m * 10.0**e for e in range(-2, 9) for m in (1, 2, 5)]
    unit = next(v for v in steps if high / v <= 8)
    for v in (v for v in ([i * unit for i in range(9)] if linear else steps) if low <= v <= high):
        print(line(v, 'stroke="#e4e4e4"'), f'<text x="{LEFT - 6}" y="{y(v) + 4:.1f}" text-anchor="end">{v:g}</text>')
    for v in rules:
        print(line(v, 'stroke="#c0392b" stroke-dasharray="4 4"'))
    step = next(v for v in steps if max(xs) / v <= 10)
    for i in range(int(max(xs) / step) + 1):
        print(f'<text x="{x(i * step):.1f}" y="{top + HEIGHT - 28}" text-anchor="middle">{i * step:g}</text>')
    legend = top + 30
    for label, colour, faint, points in series:
        style = 'stroke-opacity=".3"' if faint else 'stroke-width="2"'
        print(f'<polyline fill="none" stroke="{colour}" {style} points="{" ".join(f"{x(a):.1f},{y(b):.1f}" for a, b in points)}"/>')
        if label:
            legend += 18
            print(f'<text x="{WIDTH - RIGHT + 10}" y="{legend}" fill="{colour}">{label}</text>')


def footprint(runs: Runs) -> None:
    def series(field: str) -> Iterator[Series]:
        for (name, rows), colour in zip(runs.items(), COLOURS):
            floor = max(rows, key=lambda r: r["phase"] == "quiet")["floor"]
            points = lambda rows, floor=floor: [(r["typed"] / 1e6, r[field] / floor) for r in rows if r["typed"] > 0]
            yield "", colour, True, points(rows)
            yield name, colour, False, points([r for r in rows if "floor" in r])

    label = "MB typed into each manuscript. Bold: after each rest. Faint: every second. The laptop returns at the right edge."
    panel(0, "One copy on the stores' disks, × the final floor (dashed: 2 and 1.25)", label, list(series("store")), (1.25, 2))
    panel(HEIGHT, "The disk of a laptop that stays online, × the final floor", label, list(series("writer")))


def timeline(runs: Runs) -> None:
    (rows,) = runs.values()
    points = lambda wait, field: [(r["t"], r[wait + "_ms"][field]) for r in rows if wait + "_ms" in r]
    waits = list(zip(["seen", "saved", "local"], COLOURS))
    series = [(w + " p99", c, False, points(w, "p99")) for w, c in waits] + [("", c, True, points(w, "p50")) for w, c in waits]
    panel(0, "Waits in ms (faint: p50; dashed: the gate)", "seconds", series, (50,))
    panel(HEIGHT, "A second", "seconds", [(l, c, False, points(w, "count")) for l, (w, c) in zip(["deliveries", "edits saved"], waits)])


def fleet(runs: Runs, charts: int = 7) -> None:
    rows = next(iter(runs.values()))
    faults = [(r["t"] - 5, r["t"]) for r in rows if r["faults"]]
    gauge = lambda name, rows=rows: [(r["t"], r.get(name, 0)) for r in rows]
    wait = lambda name, field: [(r["t"], r[name + "_ms"][field]) for r in rows if name + "_ms" in r]
    named = lambda *pairs: [(label, colour, False, points) for (label, points), colour in zip(pairs, COLOURS)]
    each = lambda name: named(*((run, gauge(name, rows)) for run, rows in runs.items()))
    least = lambda rows: min((r["live_mb"] for r in rows if "live_mb" in r), default=1)
    growth = lambda rows: [(t, 100 * (mb / least(rows) - 1) + 1e-9) for t, mb in gauge("live_mb", rows)]
    roles = lambda unit: named(*((role, gauge(f"{role}_{unit}")) for role in ("store", "relay", "laptops")))
    waits = named(("p99, not hit", wait("bystanders", "p99")), ("p99", wait("seen_live", "p99")), ("p50", wait("seen_live", "p50")), ("longest save", wait("saved", "max")))
    end = max(r["t"] for r in rows if r["typing"])
    label = f"seconds. Shaded: a fault, or the 10 s after one. At {end} the typing ends, and the absent laptops return."
    for i, (title, series, rules, linear) in enumerate([
        ("From a keystroke to a co-editor, ms (dashed: the gate)", waits, (50,), False),
        ("Edits saved a second", named(("", gauge("saved_per_s"))), (), True),
        ("One copy on the stores' disks, with logs and what awaits sweeping, MB", each("disk_mb"), (), True),
        ("Of that, the manuscripts' files, % above their least", named(*((run, growth(rows)) for run, rows in runs.items())), (), True),
        ("The retention roots of the manuscripts that are open", each("roots"), (), True),
        ("Cores in all", roles("cores"), (), False),
        ("Memory in all, MB", roles("mb"), (), False),
    ][:charts]):
        if any(v > 0 for s in series for _, v in s[3]):
            panel(i * HEIGHT, title, label, series, rules, faults, linear)


def fleet_brief(runs: Runs) -> None:
    fleet(runs, charts=3)


def cuts(runs: Runs) -> None:
    rows = sorted((r for rows in runs.values() for r in rows if r.get("msg") == "cut"), key=lambda r: int(r["cut"]))
    names = sorted({r["manuscript"] for r in rows})
    panels = [("Retention roots, thousands", "roots"), ("The snapshot, kB", "bytes"), ("Mark runs, thousands", "mark_runs")]
    for i, (title, field) in enumerate(panels):
        points = lambda name, field=field: [(int(r["cut"]), int(r[field]) / 1000) for r in rows if r["manuscript"] == name]
        panel(i * HEIGHT, title, "the manuscript's cuts", [(n, COLOURS[j % 4], False, points(n)) for j, n in enumerate(names)], linear=True)


def parse(line: str) -> Row:
    return dict(word.split("=", 1) for word in line.split() if "=" in word) if sys.argv[1] == "cuts" else json.loads(line)


PANELS = {"footprint": 2, "timeline": 2, "fleet": 7, "fleet-brief": 3, "cuts": 3}
if len(sys.argv) < 3 or sys.argv[1] not in PANELS:
    sys.exit(__doc__)
print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {PANELS[sys.argv[1]] * HEIGHT}" font-family="sans-serif" font-size="12">')
print('<rect width="100%" height="100%" fill="white"/>')
globals()[sys.argv[1].replace("-", "_")]({pathlib.Path(f).stem.split("-")[-1]: [parse(l) for l in open(f)] for f in sys.argv[2:]})
print("</svg>")
