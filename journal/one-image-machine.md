# Images are synced by one state machine

**Problem.** The Go client and the JavaScript package each decided what to ask the service, upload, give up and remove. Read side by side, they had drifted apart:

| case | Go did | JavaScript did | now |
| --- | --- | --- | --- |
| 429 to the question "what do you lack?" | called it a refusal, so `WaitSaved` failed | tried again | tries again |
| 403 to it, with nothing unsent | set `ImageError` | nothing | nothing |
| another refusal of it, with nothing unsent | tried again | went on, and a leaver removed its images | tries again |
| 200 with JSON that has no list | called every image saved | tried again | tries again |
| an image that a closed manuscript has not shown for 30 days | removed it | kept it | removes it |

**Decision.** `internal/imagesync` has a round as a value: what the laptop held and showed at its start, and the answers so far. `Next` returns the changes to the disk and
the calls to make. A page holds its round and sends it to the engine for each step, so a change of the leading tab needs no hand-over. The page
also asks the engine which images a text shows, where it used to scan its own copy. The stored data is unchanged.

**Options that lost.** Neither was built.

- *Move the I/O into the leading tab's worker.* Then scheduling could be shared too. But every image would cross between tabs, or the page would keep its store anyway, and a transfer would die with that tab.
- *Straight-line Go over a blocking interface.* It reads better. But the engine is driven by calls and has no goroutines, and a round would be lost with its engine.

**Still in each client:** storage, HTTP with its watch for silence, and the loop that starts rounds and pauses between them. Only the page fetches images unasked.
Only the Go client stores whether an image was added and never shown, so only there does a refused one of that kind stay unsent.

**Cost.** 365 lines of source were added and 369 deleted. The guess was a larger saving, but most of each client's code is I/O and locking. The first version added 41 more than it deleted.
The WebAssembly grew from 10,512,544 to 10,539,224 bytes.

Under Node, with tiny images and a local server, one run each on a busy machine, in milliseconds before → after:

| images | add, place and save them all | one more | slowest keystroke meanwhile |
| --: | --: | --: | --: |
| 1 | 118 → 95 | 58 → 67 | 11 → 11 |
| 100 | 3,573 → 3,597 | 74 → 136 | 24 → 53 |
| 500 | 12,812 → 12,712 | 63 → 92 | 9 → 13 |

With 2,000 neither finished within a minute. A step costs the engine time in proportion to the manuscript's images. A round has three steps, and one more for each refused upload.
