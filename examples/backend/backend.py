"""A publisher's backend, with only the standard library. It follows Stet's feed into a search index, and suggests
corrections chapter by chapter.

    export STET_SERVER=http://127.0.0.1:7380 STET_TOKEN=$(stet token --subject proofreader --suggest '*')
    python3 backend.py index.db follow            # or `update`, which stops once it has caught up
    python3 backend.py index.db search 'white whale'
"""

import json
import os
import re
import sqlite3
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Iterator
from typing import Any

CORRECTIONS = {"recieve": "receive", "seperate": "separate", "teh": "the"}
CONTEXT = 32  # characters on each side of a quote
MAX_EDITS = 64  # in one call

Op = dict[str, Any]  # of a Delta


def call(path: str, body: object = None, **query: object) -> bytes:
    """Repeats a call that may not have been made. Its key sees to it that it is made once."""
    headers = {"Authorization": "Bearer " + os.environ["STET_TOKEN"], "Stet-Path": path, "Idempotency-Key": str(uuid.uuid4())}
    url = f"{os.environ['STET_SERVER']}/v1/{path}?{urllib.parse.urlencode(query)}"
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers)
    pause = 1
    while True:
        try:
            with urllib.request.urlopen(request, timeout=150) as answer:
                return answer.read()
        except OSError as error:
            if pause > 30 or isinstance(error, urllib.error.HTTPError) and error.code < 500 and error.code != 429:
                raise
        time.sleep(pause)
        pause *= 2


def chapters(book: str) -> list[tuple[str, list[Op]]]:
    """Returns the title and Delta of each, after whatever comes before the first heading."""
    sections = json.loads(call(f"{book}/outline"))["sections"]
    starts = {0: ""} | {s["from"]: s["title"] for s in sections}
    ends = [*list(starts)[1:], 2**31 - 1]
    return [
        (title, json.loads(call(f"{book}/content", format="delta", **{"from": start, "to": end})))
        for (start, title), end in zip(starts.items(), ends, strict=True)
    ]


def standing(ops: list[Op]) -> str:
    """Returns the text as it is if no suggestion is accepted. The format `text` runs struck and suggested words together."""
    return "".join(op["insert"] for op in ops if "insertion" not in op.get("attributes", {}))


def typos(ops: list[Op]) -> Iterator[tuple[dict[str, str], dict[str, str]]]:
    """Yields each that no suggestion touches, as it is quoted in the standing text and in the whole."""
    text, whole = standing(ops), "".join(op["insert"] for op in ops)
    places: list[int | None] = []  # of each standing character in the whole, unless it is struck
    at = 0
    for op in ops:
        marks, end = op.get("attributes", {}), at + len(op["insert"])
        if "insertion" not in marks:
            places += [None if "deletion" in marks else i for i in range(at, end)]
        at = end
    for typo in re.finditer(rf"\b({'|'.join(CORRECTIONS)})\b", text):
        start, size = places[typo.start()], len(typo[0])
        if start is not None and places[typo.start() : typo.end()] == list(range(start, start + size)):
            yield quote(text, *typo.span()), quote(whole, start, start + size)


def quote(text: str, start: int, end: int) -> dict[str, str]:
    return {"prefix": text[max(start - CONTEXT, 0) : start], "quote": text[start:end], "suffix": text[end : end + CONTEXT]}


def proofread(db: sqlite3.Connection, name: str, book: str, ops: list[Op]) -> None:
    """Suggests each correction once, so that one which a writer has rejected stays so while its passage does."""
    edits: list[tuple[str, dict[str, str]]] = []
    for place, edit in typos(ops):
        if not db.execute("SELECT 1 FROM suggested WHERE name = ? AND place = ?", (name, json.dumps(place))).fetchone():
            edits.append((json.dumps(place), edit))
    for at in range(0, len(edits), MAX_EDITS):
        some = edits[at : at + MAX_EDITS]
        answer = call(f"{book}/edits", {"suggest": True, "edits": [e | {"replace": CORRECTIONS[e["quote"]]} for _, e in some]})
        for (place, edit), result in zip(some, json.loads(answer)["results"], strict=True):
            if result["status"] == "applied":  # otherwise somebody has changed the passage, and the feed will bring it again
                db.execute("INSERT INTO suggested VALUES (?, ?)", (name, place))
                print(f"{name}: suggested {CORRECTIONS[edit['quote']]!r} for {edit['quote']!r}")


def take(db: sqlite3.Connection, change: dict[str, Any]) -> None:
    name = change["manuscript"]
    if db.execute("SELECT 1 FROM books WHERE name = ? AND revision >= ?", (name, change["revision"])).fetchone():
        return
    book = "manuscripts/" + urllib.parse.quote(name, safe="") + ("%09" if name in (".", "..", "/") else "")
    db.execute("DELETE FROM chapters WHERE name = ?", (name,))
    if change["deleted"]:
        db.execute("DELETE FROM suggested WHERE name = ?", (name,))
    try:
        for title, ops in [] if change["deleted"] else chapters(book):
            db.execute("INSERT INTO chapters VALUES (?, ?, ?)", (name, title, standing(ops)))
            proofread(db, name, book, ops)
    except urllib.error.HTTPError as error:
        if error.code != 404:  # it has been deleted since, which the feed will say
            raise
    db.execute("REPLACE INTO books VALUES (?, ?)", (name, change["revision"]))


def update(db: sqlite3.Connection) -> None:
    """Each page is stored in one transaction with its cursor, so a crash loses nothing."""
    while True:
        (cursor,) = db.execute("SELECT cursor FROM feed").fetchone() or ("",)
        try:
            page = json.loads(call("changes", cursor=cursor))
        except urllib.error.HTTPError as error:
            if error.code != 410:
                raise
            db.executescript("BEGIN; DELETE FROM feed; DELETE FROM books; DELETE FROM chapters; COMMIT")  # Stet has been restored
            continue
        with db:
            for change in page["changes"]:
                take(db, change)
            db.execute("REPLACE INTO feed VALUES (1, ?)", (page["cursor"],))
        if not page["has_more"]:
            return


def main(args: list[str]) -> None:
    if len(args) < 2:
        sys.exit(__doc__)
    db = sqlite3.connect(args[0])
    db.executescript("""
        CREATE TABLE IF NOT EXISTS feed (id PRIMARY KEY, cursor);
        CREATE TABLE IF NOT EXISTS books (name PRIMARY KEY, revision);
        CREATE TABLE IF NOT EXISTS suggested (name, place);
        CREATE VIRTUAL TABLE IF NOT EXISTS chapters USING fts5(name UNINDEXED, title, text);
    """)
    match args[1:]:
        case ["search", words]:
            phrase = '"' + words.replace('"', '""') + '"'
            for name, title in db.execute("SELECT name, title FROM chapters WHERE chapters MATCH ? ORDER BY rank", (phrase,)):
                print(f"{name}: {title}")
        case ["update"]:
            update(db)
        case ["follow"]:
            while True:
                update(db)
                time.sleep(5)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main(sys.argv[1:])
